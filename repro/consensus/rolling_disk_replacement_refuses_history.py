#!/usr/bin/python3
"""Disks are replaced one at a time, each after the previous controller votes and is valid again. Then the last controller is restarted.

At most t = 1 controller is down or not voting at any time, and every slot had been stored by all 5 before.
Expected: no controller answers `refused` for a slot that was decided. The control also waits until each history is filled.
With --lossy, the last controller keeps running, and loses 10% of its datagrams for 20 s.
A budget of 32 makes 3 minutes of history take as long to fetch as 12 minutes of it under the default budget.
"""
from harness import *

LAST_ID = 4
cluster = Cluster(5, 1, ['--budget-per-slot', os.environ.get('BUDGET_PER_SLOT', '32')])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
first = get_slot() + 2
for kilowatts in range(1, int(os.environ.get('SLOT_COUNT', 720)) + 1):
    sleep_until_offset(100)
    cluster.put_proposal(LAST_ID, kilowatts, 1)
last = get_slot() - 4
wait_until(lambda: not any(cluster.count_pending(i, first, last) for i in cluster.ids))
decided_slots = [slot for slot, outcome in cluster.read_outcomes(LAST_ID, first, last).items() if outcome[0] == 'decided']
for i in cluster.list_others([LAST_ID]):
    cluster.kill_nodes([i])
    cluster.erase_disks([i])
    cluster.start_nodes([i])
    wait_until(lambda: cluster.has_valid_output(i) and not cluster.get_status(i)['voting_problem'])
    if IS_CONTROL:
        wait_until(lambda: not cluster.count_pending(i, first, last), 60)
if '--lossy' in sys.argv:
    cluster.drop_datagrams([LAST_ID], cluster.ids, 'numgen random mod 100 < 10')
    cluster.drop_datagrams(cluster.ids, [LAST_ID], 'numgen random mod 100 < 10')
    time.sleep(20)
    cluster.clear_rules()
else:
    cluster.kill_nodes([LAST_ID])
    time.sleep(20)
    cluster.start_nodes([LAST_ID])
time.sleep(8)
refused_counts = []
for i in cluster.ids:
    outcomes = cluster.read_outcomes(i, first, last)
    refused_counts.append(sum(outcomes[slot][0] == 'refused' for slot in decided_slots))
    print(f'controller={i} slot={decided_slots[0]} outcome={outcomes[decided_slots[0]]} '
          f'conflicting_decisions={cluster.get_status(i)["counters"]["conflicting_decisions"]}')
report_result(any(refused_counts), f'expected 0 of {len(decided_slots)} decided slots to read refused; got {refused_counts} at controllers {cluster.ids}')
