#!/usr/bin/python3
# Upgrades from: 1fb2fd03 55b1d67d
"""The new release derives another hash from an unchanged cluster file than that of the stored epoch 1. After the upgrade, all acceptors lose their disks,
and so have only that file. The operator runs `resume`.
Expected: every controller follows the stored epoch, keeps the order, and calls its cluster file current.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too."""
from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

cluster = Cluster(7, 1, binary=BINARY if IS_CONTROL else OLD_BINARY)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_id(0, 'order', 30000)
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_and_wait_for_output(30000)
cluster.stop_nodes()
start_and_resume(cluster, 6)
cluster.wait_for_output(30000)
file_states = {cluster.http.get_status(i)['configuration']['cluster_file'] for i in cluster.ids}
cluster.stop_nodes()
record_count = len({open(cluster.get_data_directory(i) + '/configuration-1', 'rb').read().split(b'\n')[0] for i in cluster.ids})
report_result(file_states != {'current'} or record_count != 1, f'{record_count} distinct records of epoch 1, cluster files {file_states} (expected 1, current)')
