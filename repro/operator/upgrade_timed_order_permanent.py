#!/usr/bin/python3
# Upgrades from: b1f4541
"""Upgrade from b1f4541 with nine Modbus holds of at most 5,000 kW and an order of 100,000 kW for 15 s. Expected: the order still expires.

Usage: BINARY OLD_BINARY [--control]. The control has eight holds."""
from operator_harness import *

cluster = OperatorCluster(12, 2, binary=BINARIES[1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
for site in range(1 if IS_CONTROL else 0, 9):
    cluster.write_accepted_proposal(site, 1000 + 500 * site)
    cluster.wait_for_output(1000 + 500 * site)
cluster.run_client(11, 'order', 100000, '--slot-count', 60)
cluster.wait_for_output(100000)
last_slot = cluster.get_status(11)['order']['last_slot']
print('before the upgrade:', cluster.describe_state(11))
cluster.stop_nodes()
cluster.binary = BINARIES[0]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(100000)
print('after the upgrade:', cluster.describe_state(11))
wait_until(lambda: get_slot() > last_slot + 24, 30)
print('6 s after the last slot of the order:', cluster.describe_state(11))
output_kw = cluster.get_output_kw(11)
report_result(output_kw != 5000, f'output_kw={output_kw} 6 s after the end of the order (expected 5000, the highest hold)')
