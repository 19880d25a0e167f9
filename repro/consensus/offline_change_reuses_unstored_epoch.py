#!/usr/bin/python3
"""All acceptors' disks are full during `config apply`, so only the other sites store epoch 2. The operator stops the cluster, frees the disks,
and follows `gridpact config offline`, which starts from the highest epoch among the acceptors.

Expected: `prepare` refuses to write a second epoch 2, and the remedy that it prints works. The control does not fill the disks.
"""
from harness import *


def run_config(*arguments):
    return subprocess.run([cluster.binary, 'config', *arguments], capture_output=True, text=True)


def write_edited_file(i, previous_name, name):
    with open(edited_path, 'w') as edited_file:
        edited_file.write(run_command(cluster.binary, 'config', 'show', '--data-dir', cluster.get_data_directory(i)).replace(previous_name, name))


def prepare_record(i):
    write_edited_file(i, 'controller-2', 'offline')
    return run_config('offline', 'prepare', edited_path, '--data-dir', cluster.get_data_directory(i), '--out', record_path)


cluster = Cluster(8, 1)
edited_path, record_path = cluster.directory + '/edited.yaml', cluster.directory + '/record'
acceptor_id, other_id = cluster.committee[0], cluster.list_others(cluster.committee)[0]
for i in cluster.committee:
    cluster.mount_tmpfs(i, 8192)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: all(os.path.exists(cluster.get_data_directory(i) + '/configuration-1') for i in cluster.ids))
wait_until(lambda: all(os.path.exists(cluster.get_data_directory(i) + '/overflow') for i in cluster.committee))
full_ids = [] if IS_CONTROL else cluster.committee
for i in full_ids:
    cluster.fill_disk(i)
write_edited_file(other_id, 'controller-1', 'online')
run_command(cluster.binary, 'config', 'apply', edited_path, '--config', cluster.config_path, '--id', str(other_id))
wait_until(lambda: all((status := cluster.get_status(i))['epoch'] == 2 and status['configuration']['stage'] == 'stable' for i in cluster.ids))
stable_slot = get_slot()
wait_until(lambda: cluster.get_status(acceptor_id)['newest_decided_slot'] > stable_slot + 8)
cluster.kill_nodes(cluster.ids)
for i in full_ids:
    cluster.free_disk(i)
if (result := prepare_record(acceptor_id)).returncode:
    print(result.stderr)
    prepare_record(other_id).check_returncode()
refusing_ids = [i for i in cluster.ids if run_config('offline', 'install', record_path, '--data-dir', cluster.get_data_directory(i)).returncode]
cluster.start_nodes(cluster.ids)
poll_until(lambda: all(cluster.has_valid_output(i) for i in cluster.ids), 30)
valid_ids = [i for i in cluster.ids if poll_until(lambda: cluster.has_valid_output(i), 5)]
report_result(bool(refusing_ids) or valid_ids != cluster.ids, f'expected that all sites take the record, and are valid; got refusing_ids={refusing_ids} valid_ids={valid_ids}')
