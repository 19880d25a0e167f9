#!/usr/bin/python3
"""Disks are replaced one at a time, each after the previous controller votes and is valid again. Then the last controller is restarted.

At most t = 1 controller is down or not voting at any time, and every slot had been stored by all 5 before.
Expected: no controller answers `refused` for a slot that was decided. The control also waits until each history is filled.
With --lossy, the last controller keeps running, and loses 10% of its datagrams for 20 s.
A budget of 32 makes 3 minutes of history take as long to fetch as 12 minutes of it under the default budget.
"""
import os
import sys
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.history import report_refused_decisions
from harness.script import IS_CONTROL
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, sleep_until_offset, wait_until

LAST_ID = 4
cluster = Cluster(5, 1, ['--budget-per-slot', os.environ.get('BUDGET_PER_SLOT', '32')], clients=HTTP_ONLY)
cluster.start_and_wait_for_output(0)
first = get_slot() + 2
for kilowatts in range(1, int(os.environ.get('SLOT_COUNT', 720)) + 1):
    sleep_until_offset(100)
    cluster.http.start_one_slot_proposal(LAST_ID, kilowatts)
last = get_slot() - 4
wait_until(lambda: not any(cluster.http.count_pending(i, first, last) for i in cluster.ids))
decided_slots = [slot for slot, outcome in cluster.http.read_outcomes(LAST_ID, first, last).items() if outcome[0] == 'decided']
for i in cluster.list_others([LAST_ID]):
    cluster.kill_nodes([i])
    cluster.disks.erase_data([i])
    cluster.start_nodes([i])
    wait_until(lambda: cluster.has_output(ids=[i]) and not cluster.http.get_status(i)['voting_problem'])
    if IS_CONTROL:
        wait_until(lambda: not cluster.http.count_pending(i, first, last), 60)
if '--lossy' in sys.argv:
    firewall.drop_datagrams([LAST_ID], cluster.ids, 'numgen random mod 100 < 10')
    firewall.drop_datagrams(cluster.ids, [LAST_ID], 'numgen random mod 100 < 10')
    time.sleep(20)
    firewall.clear_rules()
else:
    cluster.kill_nodes([LAST_ID])
    time.sleep(20)
    cluster.start_nodes([LAST_ID])
time.sleep(8)
report_refused_decisions(cluster, decided_slots)
