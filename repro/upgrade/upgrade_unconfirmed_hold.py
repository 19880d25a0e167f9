#!/usr/bin/python3
# Upgrades from: b1f4541
"""confirmation_count is 2, and one site alone still asks for 80,000 kW. An order of 30,000 kW stands during the upgrade from b1f4541.
Expected: the output returns to 0 kW when the order expires, because no second site confirms anything.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too."""
from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import get_slot, wait_until

cluster = Cluster(7, 1, ['--confirmation-count', '2'], binary=BINARY if IS_CONTROL else OLD_BINARY)
cluster.start_and_wait_for_output(0)
requested = {4: 80000, 5: 80000, 6: 0}
cluster.modbus.start_cyclic_writes(requested)
cluster.wait_for_output(80000)
requested[5] = 0
cluster.wait_for_output(0)
cluster.cli.run_with_id(0, 'order', 30000, '--slot-count', 60)
cluster.wait_for_output(30000)
last_slot = cluster.http.get_status(0)['order']['last_slot']
print('before the full stop:', cluster.http.format_status(0))
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_and_wait_for_output(30000)
wait_until(lambda: get_slot() > last_slot + 32, 30)
print('8 s after the last slot of the order:', cluster.http.format_status(0))
output_kw = cluster.http.get_output_kw(0)
report_result(output_kw != 0, f'output_kw={output_kw} with one requesting site and confirmation_count=2 (expected 0)')
