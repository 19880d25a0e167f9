#!/usr/bin/python3
"""All acceptors' disks are full during `config apply`, so only the other sites store epoch 2. The operator stops the cluster, frees the disks,
and follows `gridpact config offline`, which starts from the highest epoch among the acceptors.

Expected: `prepare` refuses to write a second epoch 2, and the remedy that it prints works. The control does not fill the disks.
"""
import os

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, poll_until, wait_until


def write_edited_file(i, previous_name, name):
    return cluster.write_file('edited.yaml', cluster.cli.run_with_data_directory(i, 'config', 'show').stdout.replace(previous_name, name))


def prepare_record(i, check):
    edited_path = write_edited_file(i, 'controller-2', 'offline')
    return cluster.cli.run_with_data_directory(i, 'config', 'offline', 'prepare', edited_path, '--out', record_path, check=check)


cluster = Cluster(8, 1, clients=HTTP_ONLY)
record_path = cluster.directory + '/record'
acceptor_id, other_id = cluster.committee[0], cluster.list_others(cluster.committee)[0]
for i in cluster.committee:
    cluster.disks.mount_tmpfs(i, 8192)
cluster.start_and_wait_for_output(0)
wait_until(lambda: all(os.path.exists(cluster.get_data_directory(i) + '/configuration-1') for i in cluster.ids))
wait_until(lambda: all(os.path.exists(cluster.get_data_directory(i) + '/overflow') for i in cluster.committee))
full_ids = [] if IS_CONTROL else cluster.committee
for i in full_ids:
    cluster.disks.fill_disk(i)
edited_path = write_edited_file(other_id, 'controller-1', 'online')
cluster.cli.run_with_id(other_id, 'config', 'apply', edited_path)
wait_until(lambda: all((status := cluster.http.get_status(i))['epoch'] == 2 and status['configuration']['stage'] == 'stable' for i in cluster.ids))
stable_slot = get_slot()
wait_until(lambda: cluster.http.get_status(acceptor_id)['newest_decided_slot'] > stable_slot + 8)
cluster.kill_nodes(cluster.ids)
for i in full_ids:
    cluster.disks.free_disk(i)
if (result := prepare_record(acceptor_id, check=False)).exit_status:
    print(result.stderr)
    prepare_record(other_id, check=True)
refusing_ids = [i for i in cluster.ids if cluster.cli.run_with_data_directory(i, 'config', 'offline', 'install', record_path, check=False).exit_status]
cluster.start_nodes(cluster.ids)
poll_until(lambda: all(cluster.has_output(ids=[i]) for i in cluster.ids), 30)
valid_ids = [i for i in cluster.ids if poll_until(lambda: cluster.has_output(ids=[i]), 5)]
report_result(bool(refusing_ids) or valid_ids != cluster.ids, f'expected that all sites take the record, and are valid; got refusing_ids={refusing_ids} valid_ids={valid_ids}')
