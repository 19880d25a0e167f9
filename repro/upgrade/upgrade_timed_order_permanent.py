#!/usr/bin/python3
# Upgrades from: b1f4541
"""Upgrade from b1f4541 with nine Modbus holds of at most 5,000 kW and an order of 100,000 kW for 15 s. Expected: the order still expires.

Usage: BINARY OLD_BINARY [--control]. The control has eight holds."""
from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import get_slot, wait_until

cluster = Cluster(12, 2, binary=OLD_BINARY)
cluster.start_and_wait_for_output(0)
for site in range(1 if IS_CONTROL else 0, 9):
    cluster.modbus.write_confirmed_proposal(site, 1000 + 500 * site)
    cluster.wait_for_output(1000 + 500 * site)
cluster.cli.run_with_id(11, 'order', 100000, '--slot-count', 60)
cluster.wait_for_output(100000)
last_slot = cluster.http.get_status(11)['order']['last_slot']
print('before the upgrade:', cluster.http.format_status(11))
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_and_wait_for_output(100000)
print('after the upgrade:', cluster.http.format_status(11))
wait_until(lambda: get_slot() > last_slot + 24, 30)
print('6 s after the last slot of the order:', cluster.http.format_status(11))
output_kw = cluster.http.get_output_kw(11)
report_result(output_kw != 5000, f'output_kw={output_kw} 6 s after the end of the order (expected 5000, the highest hold)')
