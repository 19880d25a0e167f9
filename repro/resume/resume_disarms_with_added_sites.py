#!/usr/bin/python3
"""Three added sites without a load do not run yet (max_excluded = 2). All controllers stop, the acceptors lose their disks, and the operator runs `resume`.
Expected: the cluster is armed as before, and a request is shed.

Usage: BINARY [--control]. The control keeps the disks."""
import time

from harness.cluster import Cluster
from harness.scenarios.added_sites import add_sites_without_load, report_unserved_cyclic_write
from harness.scenarios.recovery import wait_for_resume_advice
from harness.script import IS_CONTROL

cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
add_sites_without_load(cluster)
time.sleep(2)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.disks.erase_data(cluster.committee)
cluster.start_nodes(cluster.ids)
if not IS_CONTROL:
    survivor = cluster.list_others(cluster.committee)[0]
    wait_for_resume_advice(cluster, survivor)
    cluster.cli.run_with_id(survivor, 'resume')
report_unserved_cyclic_write(cluster, 50000)
