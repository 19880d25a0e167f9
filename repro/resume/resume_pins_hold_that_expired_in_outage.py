#!/usr/bin/python3
"""Site 5 holds 70,000 kW for 10 s over HTTP, and site 6 holds 30,000 kW from a Modbus master that writes only on a change. The first hold expires
during a power cut, after which the acceptors have empty disks, and the operator runs `resume`.
Expected (P4, P8): the output falls to the remaining hold of 30,000 kW, once its master has written again and `release --absent` has run.

Usage: BINARY [--control]. The control keeps the disks, and so needs no resume."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(6, 30000)
cluster.http.put_confirmed_proposal(5, 70000, 40)
cluster.wait_for_output(70000)
time.sleep(6)
cluster.kill_nodes(cluster.ids)
time.sleep(5)
start_and_resume(cluster, 8, keeps_disks=IS_CONTROL)
wait_until(lambda: cluster.http.get_status(8)['output']['valid'])
# A resume cannot know who else has a hold below the output.
assert cluster.modbus.trace_output(8, 3)[-1][1].kilowatts >= 30000, 'expected at least the hold of 30000 kW'
cluster.modbus.write_confirmed_proposal(6, 30000)
cluster.cli.run_with_id(8, 'release', '--absent')
time.sleep(4)
output_kw = cluster.http.get_output_kw(8)
report_result(output_kw != 30000, f'output_kw={output_kw} after the hold of 70000 kW expired (expected 30000)')
