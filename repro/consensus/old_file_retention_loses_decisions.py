#!/usr/bin/python3
"""The retention was raised with `config apply`. Later the power fails for 1 h, and one disk of 5 is replaced.

That controller starts from the cluster file of its installation, which has the earlier retention.
Expected: the last decision reported before the cut is read again at every controller. The control starts it from `config show`.
The time of the cut is skipped by running the earlier processes with equal clock offsets. Requires root and loop devices.
"""
from harness import *

REPLACED_ID, offset_s = 4, -3600
cluster = Cluster(5, 1, settings={'retention_slots': 1024})
for i in cluster.ids:
    cluster.mount_ext4(i)
cluster.start_nodes(cluster.ids, offset_s)
cluster.wait_for_output(0)
edited_path = cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as file:
    file.write(open(cluster.config_path).read().replace('retention_slots: 1024', 'retention_slots: 10368000'))
run_command(cluster.binary, 'config', 'apply', edited_path, '--config', cluster.config_path, '--id', '0')
with open(edited_path, 'w') as file:
    file.write(run_command(cluster.binary, 'config', 'show', '--config', cluster.config_path, '--id', '0'))
time.sleep(10)
decided_slot = cluster.decide_slot(0, 5000)
cluster.cut_power(cluster.ids)
cluster.erase_disks([REPLACED_ID])
cluster.start_nodes(cluster.list_others([REPLACED_ID]))
cluster.wait_for_output()
if IS_CONTROL:
    cluster.config_path = edited_path
# The controller must learn a decision before it has fetched epoch 2.
sleep_until_offset(int(os.environ.get('START_OFFSET_MS', 200)))
cluster.start_nodes([REPLACED_ID])
cluster.wait_for_output()


def read_states():
    replies = [cluster.send_request(i, 'GET', f'/v1/slots/{decided_slot}') for i in cluster.ids]
    return [body.get('state', status) for status, body in replies]


is_restored = poll_until(lambda: set(read_states()) == {'decided'}, 60, 1)
print(cluster.send_request(0, 'GET', f'/v1/slots/{decided_slot}'))
report_result(not is_restored, f'expected the reported slot={decided_slot}, 1 h old under a retention of 30 days, to read decided; got {read_states()}')
