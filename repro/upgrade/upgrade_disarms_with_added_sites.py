#!/usr/bin/python3
# Upgrades from: bdbd3e2 1fb2fd03 55b1d67d
"""Three sites without a load were added under the old release and do not run yet (max_excluded = 2). The operator follows the upgrade steps of CHANGELOG.md.
Expected (step 5): the status shows `live and armed`, and a request is shed.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too."""
from harness.cluster import Cluster
from harness.scenarios.added_sites import add_sites_without_load, report_unserved_cyclic_write
from harness.script import BINARY, IS_CONTROL, OLD_BINARY

cluster = Cluster(7, 1, ['--sheddable-kw', '20000'], BINARY if IS_CONTROL else OLD_BINARY)
cluster.start_and_wait_for_output(0)
add_sites_without_load(cluster)
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.ids)
report_unserved_cyclic_write(cluster, 50000)
