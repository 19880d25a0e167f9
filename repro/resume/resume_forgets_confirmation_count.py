#!/usr/bin/python3
"""With confirmation_count 2, a faulty relay at site 5 asks for 90,000 kW all the time, and sheds nothing alone. Site 6 then asks for 50,000 kW, which is shed.
After a power cut the acceptors have empty disks, and the operator runs `resume` and `release --absent`. Site 6 lowers its request to 0.
Expected (P12): the output falls to 0 kW, because only one site has a hold above that.

Usage: BINARY [--control]. The control keeps the disks, and so needs no resume."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1, ['--confirmation-count', '2'])
cluster.start_and_wait_for_output(0)
requested = {5: 90000, 6: 0, 7: 0}
cluster.modbus.start_cyclic_writes(requested)
time.sleep(3)
cluster.wait_for_output(0)
requested[6] = 50000
cluster.wait_for_output(50000)
time.sleep(6)
cluster.kill_nodes(cluster.ids)
start_and_resume(cluster, 8, keeps_disks=IS_CONTROL)
cluster.wait_for_output(50000)
time.sleep(3)
cluster.cli.run_with_id(8, 'release', '--absent')
assert cluster.modbus.trace_output(8, 2)[-1][1].kilowatts == 50000, 'expected 50000 kW while both sites ask for it'
requested[6] = 0
time.sleep(15)
print(cluster.http.format_status(8))
output_kw = cluster.http.get_output_kw(8)
report_result(output_kw != 0, f'output_kw={output_kw} 15 s after one of the two confirming sites lowered its request to 0 (expected 0)')
