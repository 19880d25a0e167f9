#!/usr/bin/python3
"""A controller is cut off during a configuration change, and is read while it catches up.
Expected (C1; docs/api.md: "A controller that lacks that epoch omits it"): no slot from the change on has the previous epoch. --control omits the cut."""
from harness import *

cluster = Cluster(12, 2)
observer, returning = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
cluster.start_nodes(cluster.ids)
wrong_slots = set()
for depth in (3, 2, 3):
    cluster.wait_for_output(0)
    if not IS_CONTROL:
        cluster.isolate_nodes([returning])
    time.sleep(2)
    change = require_success(cluster.edit_configuration(observer, r'depth: \d', f'depth: {depth}'))
    time.sleep(6)
    cluster.clear_rules()
    deadline = time.time() + 3
    while time.time() < deadline:
        rows = cluster.get_json(returning, f'/v1/slots?from={change["start_slot"]}&to={get_slot()}')['slots']
        wrong_slots.update(row['slot'] for row in rows if row.get('epoch', change['epoch']) != change['epoch'])
        time.sleep(0.005)
report_result(bool(wrong_slots), f'{len(wrong_slots)} slots were reported with the previous epoch (expected 0)')
