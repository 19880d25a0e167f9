#!/usr/bin/python3
"""An order of 80,000 kW and a block stand. After a power cut all acceptors have empty disks; the four other controllers keep theirs, and an idle master writes 0 kW.
Expected: after `gridpact resume` the cluster continues the 80,000 kW that the running controllers hold.

Usage: BINARY [--control]. In the control, the other controllers keep running."""
from operator_harness import *

cluster = OperatorCluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.start_masters({7: 0})
cluster.run_client(8, 'block', 6)
cluster.run_client(8, 'order', 80000)
cluster.wait_for_output(80000)
time.sleep(2)
cluster.kill_nodes(cluster.committee if IS_CONTROL else cluster.ids)
cluster.erase_disks(cluster.committee)
cluster.start_nodes(cluster.list_others(cluster.processes))
wait_until(lambda: 'gridpact resume' in cluster.get_status(0).get('reason', ''))
cluster.run_client(0, 'resume')
print(cluster.trace_output(8, 6), cluster.describe_state(8))
output_kw = cluster.get_output_kw(8)
report_result(output_kw != 80000, f'output_kw={output_kw} 6 s after resume (expected 80000)')
