#!/usr/bin/python3
"""Three added sites without a load do not run yet (max_excluded = 2). The clocks run 8 h ahead, and the cluster is rewound (docs/rewind.md).
Expected: the cluster is armed as before, and a request is shed.

Usage: BINARY [--control]. The control restarts with correct clocks, and without a rewind."""
from harness.cluster import Cluster
from harness.scenarios.added_sites import add_sites_without_load, report_unserved_cyclic_write
from harness.script import IS_CONTROL

cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
add_sites_without_load(cluster)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 8 * 3600)
cluster.wait_for_output(0)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.rewind_directories()
cluster.start_nodes(cluster.ids)
report_unserved_cyclic_write(cluster, 50000)
