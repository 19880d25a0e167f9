#!/usr/bin/python3
# Upgrades from: 1fb2fd03
"""Usage: BINARY OLD_BINARY [--control]. A proposal of 50,000 kW for 2 s begins and expires while the full stop has disarmed the cluster.
After the upgrade one site stays down, which is within max_faults. A relay then asks for 30,000 kW every second.
Expected: that is shed within 20 s. --control starts every site."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import poll_until, wait_until

cluster = Cluster(10, 1, binary=OLD_BINARY)
site, *others = cluster.list_others(cluster.committee)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, 0)
cluster.stop_nodes(others[-3:])
wait_until(lambda: not cluster.http.get_status(0)['armed'])
time.sleep(2)
assert cluster.http.put_proposal(site, 50000, 8).status in (200, 504)
time.sleep(4)
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.list_others([] if IS_CONTROL else others[-1:]))
time.sleep(4)
cluster.modbus.start_cyclic_writes({1: 30000})
is_shed = poll_until(lambda: cluster.has_output(30000), 20)
report_result(not is_shed, f'expected a valid 30000 kW, got {cluster.http.format_status(0)}')
