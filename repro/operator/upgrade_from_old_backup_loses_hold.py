#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""Under bdbd3e2, site 15 holds 60,000 kW below the 90,000 kW of site 0, and only its replica 3 stores that.
At the upgrade, site 15 starts from a backup without the hold. Replica 3 stays down, and is blocked. Site 0 writes 0 kW.
Expected (N30): the output stays at 60,000 kW or more.

Usage: BINARY BDBD3E2_BINARY [--control]. The control keeps the disk of site 15."""
from operator_harness import *

SITE, STORING_REPLICA, OTHER_REPLICAS = 15, 3, [7, 11]
cluster = OperatorCluster(16, 4, ['--zones', '16'], BINARIES[1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.stop_nodes([SITE, *OTHER_REPLICAS])
cluster.copy_disks([SITE])
cluster.start_nodes([SITE])
for site, kilowatts in ((0, 90000), (SITE, 60000)):
    cluster.write_accepted_proposal(site, kilowatts)
    cluster.wait_for_output(90000)
time.sleep(2)
cluster.stop_nodes()
cluster.restore_disks([] if IS_CONTROL else [SITE])
cluster.binary = BINARIES[0]
cluster.start_nodes(cluster.list_others([STORING_REPLICA]))
cluster.wait_for_output(90000)
cluster.run_client(0, 'block', STORING_REPLICA)
cluster.write_accepted_proposal(0, 0)
time.sleep(5)
report_result(cluster.get_output_kw(0) < 60000, cluster.describe_state(0) + ' (expected output_kw of at least 60000)')
