#!/usr/bin/python3
# Upgrades from: 1fb2fd03
"""The new release derives another hash from an unchanged cluster file than that of the stored epoch 1. After the upgrade, all acceptors lose their disks,
and so have only that file. The operator runs `resume`.
Expected: every controller follows the stored epoch, keeps the order, and calls its cluster file current.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too."""
from operator_harness import *

cluster = OperatorCluster(7, 1, binary=BINARIES[0 if IS_CONTROL else 1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.run_client(0, 'order', 30000)
cluster.stop_nodes()
cluster.binary = BINARIES[0]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(30000)
cluster.stop_nodes()
cluster.erase_disks(cluster.committee)
cluster.start_nodes(cluster.ids)
wait_until(lambda: 'gridpact resume' in cluster.get_status(6).get('reason', ''))
cluster.run_client(6, 'resume')
cluster.wait_for_output(30000)
file_states = {cluster.get_status(i)['configuration']['cluster_file'] for i in cluster.ids}
cluster.stop_nodes()
record_count = len({open(cluster.get_data_directory(i) + '/configuration-1', 'rb').read().split(b'\n')[0] for i in cluster.ids})
report_result(file_states != {'current'} or record_count != 1, f'{record_count} distinct records of epoch 1, cluster files {file_states} (expected 1, current)')
