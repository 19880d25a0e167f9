#!/usr/bin/python3
"""Other files fill the disks of three of five acceptors. `config apply` lowers retention_slots, which expires no segment yet. Those acceptors are restarted one at a time.

Expected (O17; docs/storage.md: "A start votes without free space, unless it must migrate or repair a file"): a new request is shed.
The control changes depth instead.
"""
from harness import *


def run_client(*arguments):
    return run_command(cluster.binary, *arguments, '--config', cluster.config_path, '--id', '0')


cluster = Cluster(7, 1)
full_ids = cluster.committee[-3:]
for i in full_ids:
    cluster.mount_ext4(i)
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.put_proposal(6, 0)[0] == 200)
cluster.wait_for_output(0)
time.sleep(6)
for i in full_ids:
    cluster.fill_disk(i)
key, value, edited_path = *(('depth', 3) if IS_CONTROL else ('retention_slots', 2419200)), cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as edited_file:
    edited_file.write(re.sub(rf'(?m)^{key}: .*', f'{key}: {value}', run_client('config', 'show')))
run_client('config', 'apply', edited_path)
wait_until(lambda: cluster.get_status(0)['configuration']['stage'] == 'stable')
for i in full_ids:
    cluster.kill_nodes([i], signal.SIGTERM)
    cluster.start_nodes([i])
    time.sleep(3)
status, _ = cluster.put_proposal(6, 50000)
is_shed = poll_until(lambda: cluster.has_valid_output(6, 50000), 10)
report_result(not is_shed, f'expected a valid 50000 kW; got is_shed={is_shed} http_status={status} voting_problem={cluster.get_status(full_ids[0])["voting_problem"][-60:]!r}')
