#!/usr/bin/python3
"""An order of 80,000 kW and a block stand. After a power cut all acceptors have empty disks; the four other controllers keep theirs, and an idle master writes 0 kW.
Expected: after `gridpact resume` the cluster continues the 80,000 kW that the running controllers hold.

Usage: BINARY [--control]. In the control, the other controllers keep running."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import wait_for_resume_advice
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
cluster.modbus.start_cyclic_writes({7: 0})
cluster.cli.run_with_id(8, 'block', 6)
cluster.cli.run_with_id(8, 'order', 80000)
cluster.wait_for_output(80000)
time.sleep(2)
cluster.kill_nodes(cluster.committee if IS_CONTROL else cluster.ids)
cluster.disks.erase_data(cluster.committee)
cluster.start_nodes(cluster.list_others(cluster.processes))
wait_for_resume_advice(cluster, 0)
cluster.cli.run_with_id(0, 'resume')
print(cluster.modbus.trace_output(8, 6), cluster.http.format_status(8))
output_kw = cluster.http.get_output_kw(8)
report_result(output_kw != 80000, f'output_kw={output_kw} 6 s after resume (expected 80000)')
