#!/usr/bin/python3
"""A site with a full disk cannot store a change of the configuration, and restarts while it is cut off.

Expected: no slot from the change on has the previous epoch.
--control leaves free space on the disk.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, wait_until

cluster = Cluster(7, 1, clients=HTTP_ONLY)
observer, victim = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
cluster.disks.mount_tmpfs(victim, 8192)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(observer, 10000)
# A history page holds 64 slots, and the full disk can write only to the page that it has.
wait_until(lambda: 1 <= get_slot() % 64 <= 4)
if not IS_CONTROL:
    cluster.disks.fill_disk(victim)
change = cluster.http.apply_edit(observer, lambda text: set_key(text, 'depth', 3), timeout_s=30)
cluster.http.put_confirmed_proposal(observer, 20000)
cluster.wait_for_output(20000)
time.sleep(0.5)
last_slot = get_slot()
cluster.kill_nodes([victim])
firewall.isolate_nodes([victim])
cluster.start_nodes([victim])
wait_until(lambda: cluster.http.get_status(victim))
time.sleep(2)
rows = cluster.http.list_slots(victim, change['start_slot'], last_slot)
wrong_epochs = [row['epoch'] for row in rows if row.get('epoch', change['epoch']) != change['epoch']]
report_result(wrong_epochs, f'{len(wrong_epochs)} slots have an epoch other than {change["epoch"]} (expected 0): {wrong_epochs}')
