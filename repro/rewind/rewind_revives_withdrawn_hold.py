#!/usr/bin/python3
"""While the clocks are ahead, a source asks for 80,000 kW, another site crashes, and the source withdraws. Then the cluster is rewound.
Later another site asks for 50,000 kW and lowers to 0. Expected: the output returns to 0 kW.

Usage: BINARY [--control]. In the control, that site does not crash."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

SITE, CRASHED_SITE, LATER_SITE = 5, 6, 8
cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
cluster.modbus.start_cyclic_writes({0: 0})
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=8 * 3600)
cluster.wait_for_output(0)
cluster.cli.run_with_id(SITE, 'propose', 80000, '--slot-count', 345600)
cluster.wait_for_output(80000)
time.sleep(2)
if not IS_CONTROL:
    cluster.kill_nodes([CRASHED_SITE])
cluster.cli.run_with_id(SITE, 'propose', '--withdraw')
cluster.wait_for_output(0)
time.sleep(2)
cluster.stop_nodes()
cluster.cli.rewind_directories()
cluster.start_and_wait_for_output(0)
time.sleep(2)
cluster.modbus.write_confirmed_proposal(LATER_SITE, 50000)
cluster.wait_for_output(50000)
cluster.modbus.write_confirmed_proposal(LATER_SITE, 0)
time.sleep(8)
print(cluster.http.format_status(0))
output_kw = cluster.http.get_output_kw(0)
report_result(output_kw != 0, f'output_kw={output_kw} 8 s after the only request was lowered to 0 (expected 0)')
