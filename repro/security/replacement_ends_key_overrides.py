#!/usr/bin/python3
"""A site replaces its key in epoch 2. All directories are restored from epoch 1, and start with the file of epoch 2.
An acceptor dies, so the cluster makes its own epoch 2, with a substitute and the old key. A peer then restarts.

Expected (docs/security.md#restore-backups-that-precede-a-key-change): that peer still refuses the old key.
--control kills no acceptor.
"""
from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

PEER_ID, REKEYED_ID = 4, 6
cluster = Cluster(7, 1, ['--zones', 7])
cluster.edit_cluster_file(lambda text: set_key(text, 'acceptor_timeout_ms', 5000))
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.disks.back_up_data(cluster.ids)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_id(REKEYED_ID, 'key', 'replace')
saved_text = cluster.cli.show_configuration(PEER_ID)
cluster.edit_cluster_file(lambda _: saved_text)
cluster.stop_nodes()
cluster.disks.restore_data(cluster.ids)
cluster.start_and_wait_for_output(0)
if not IS_CONTROL:
    cluster.kill_nodes([0])
    wait_until(lambda: cluster.http.get_status(PEER_ID)['epoch'] == 2, 40)
    cluster.http.wait_for_stage(PEER_ID, 'stable')
cluster.stop_nodes([PEER_ID])
cluster.start_nodes([PEER_ID])
cluster.wait_for_output(0, [PEER_ID])
problems = cluster.http.get_status(PEER_ID)['host']['problems']
report_result('replaced or revoked 1 public keys' not in str(problems), f'expected a refused key, got {problems}')
