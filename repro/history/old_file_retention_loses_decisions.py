#!/usr/bin/python3
"""The retention was raised with `config apply`. Later the power fails for 1 h, and one disk of 5 is replaced.

That controller starts from the cluster file of its installation, which has the earlier retention.
Expected: the last decision reported before the cut is read again at every controller. The control starts it from `config show`.
The time of the cut is skipped by running the earlier processes with equal clock offsets. Requires root and loop devices.
"""
import os
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.scenarios.history import decide_slot
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import poll_until, sleep_until_offset

REPLACED_ID, offset_s = 4, -3600
cluster = Cluster(5, 1, clients=HTTP_ONLY)
cluster.edit_cluster_file(lambda text: set_key(text, 'retention_slots', 1024))
for i in cluster.ids:
    cluster.disks.mount_ext4(i)
cluster.start_nodes(cluster.ids, clock_offset_s=offset_s)
cluster.wait_for_output(0)
edited_path = cluster.write_file('edited.yaml', cluster.read_cluster_file().replace('retention_slots: 1024', 'retention_slots: 10368000'))
cluster.cli.run_with_id(0, 'config', 'apply', edited_path)
edited_path = cluster.write_file('edited.yaml', cluster.cli.run_with_id(0, 'config', 'show').stdout)
time.sleep(10)
decided_slot = decide_slot(cluster, 0, 5000)
cluster.cut_power(cluster.ids)
cluster.disks.erase_data([REPLACED_ID])
cluster.start_nodes(cluster.list_others([REPLACED_ID]))
cluster.wait_for_output()
if IS_CONTROL:
    cluster.config_path = edited_path
# The controller must learn a decision before it has fetched epoch 2.
sleep_until_offset(int(os.environ.get('START_OFFSET_MS', 200)))
cluster.start_nodes([REPLACED_ID])
cluster.wait_for_output()


def read_states():
    replies = [cluster.http.send_request(i, 'GET', f'/v1/slots/{decided_slot}') for i in cluster.ids]
    return [body.get('state', status) for status, body in replies]


is_restored = poll_until(lambda: set(read_states()) == {'decided'}, 60, 1)
print(cluster.http.send_request(0, 'GET', f'/v1/slots/{decided_slot}'))
report_result(not is_restored, f'expected the reported slot={decided_slot}, 1 h old under a retention of 30 days, to read decided; got {read_states()}')
