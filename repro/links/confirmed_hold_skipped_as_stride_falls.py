#!/usr/bin/python3
"""Sites make standing proposals of 4 slots while an undeclared delay ends and the stride falls.
Expected: a proposal that got 200, and is the output_kw of a marked slot, reaches the output. The control has no delay."""
import time

from harness.scenarios.overload import DelayedCluster
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread

cluster, errors, replies = DelayedCluster(5, 1), [], []
cluster.http.put_proposal(1, 0)
thread = start_thread(cluster.cycle_overloads, 3)
while thread.is_alive():
    start = time.time()
    code, reply = cluster.http.put_proposal(0, 5000, 4)
    replies += [reply] * (code == 200)
    time.sleep(max(0, start + 3 - time.time()))
time.sleep(4)
assert replies, 'no proposal got HTTP 200'
for reply in replies:
    rows = cluster.http.list_slots(0, reply['first_slot'], reply['last_slot'] + 5)
    if not any(row['applied_at'] and row['output_kw'] for row in rows) and any(row.get('output_kw') and row['known_depth'] for row in rows):
        errors.append(f'{reply} (output_kw, round, is_applied)={[(row.get("output_kw"), row["round"], bool(row["applied_at"])) for row in rows]}')
assert IS_CONTROL or cluster.highest_stride > 1, 'the cluster took no stride'
report_result(bool(errors), '; '.join([f'confirmed_count={len(replies)}'] + errors))
