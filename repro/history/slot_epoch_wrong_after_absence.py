#!/usr/bin/python3
"""A controller is cut off during a configuration change, and is read while it catches up.
Expected (C1; docs/api.md: "A controller that lacks that epoch omits it"): no slot from the change on has the previous epoch. --control omits the cut."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

cluster = Cluster(12, 2)
observer, returning = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
cluster.start_nodes(cluster.ids)
wrong_slots = set()
for depth in (3, 2, 3):
    cluster.wait_for_output(0)
    if not IS_CONTROL:
        firewall.isolate_nodes([returning])
    time.sleep(2)
    change = cluster.http.apply_edit(observer, lambda text: set_key(text, 'depth', depth), timeout_s=30)
    time.sleep(6)
    firewall.clear_rules()
    deadline = time.time() + 3
    while time.time() < deadline:
        rows = cluster.http.list_slots(returning, change['start_slot'], get_slot())
        wrong_slots.update(row['slot'] for row in rows if row.get('epoch', change['epoch']) != change['epoch'])
        time.sleep(0.005)
report_result(bool(wrong_slots), f'{len(wrong_slots)} slots were reported with the previous epoch (expected 0)')
