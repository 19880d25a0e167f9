#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""Under bdbd3e2, site 15 holds 60,000 kW below the 90,000 kW of site 0, and only its replica 3 stores that.
At the upgrade, site 15 starts from a backup without the hold. Replica 3 stays down, and is blocked. Site 0 writes 0 kW.
Expected (N30): the output stays at 60,000 kW or more.

Usage: BINARY BDBD3E2_BINARY [--control]. The control keeps the disk of site 15."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

SITE, STORING_REPLICA, OTHER_REPLICAS = 15, 3, [7, 11]
cluster = Cluster(16, 4, ['--zones', '16'], OLD_BINARY)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes([SITE, *OTHER_REPLICAS])
cluster.disks.back_up_data([SITE])
cluster.start_nodes([SITE])
for site, kilowatts in ((0, 90000), (SITE, 60000)):
    cluster.modbus.write_confirmed_proposal(site, kilowatts)
    cluster.wait_for_output(90000)
time.sleep(2)
cluster.stop_nodes()
cluster.disks.restore_data([] if IS_CONTROL else [SITE])
cluster.binary = BINARY
cluster.start_nodes(cluster.list_others([STORING_REPLICA]))
cluster.wait_for_output(90000)
cluster.cli.run_with_id(0, 'block', STORING_REPLICA)
cluster.modbus.write_confirmed_proposal(0, 0)
time.sleep(5)
report_result(cluster.http.get_output_kw(0) < 60000, cluster.http.format_status(0) + ' (expected output_kw of at least 60000)')
