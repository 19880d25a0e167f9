#!/usr/bin/python3
"""After a cut of 6 h, 5 of 7 controllers return. One of them had been down 3 s before the others.

Expected: it fetches the decisions that it missed, which all its running peers store. The control has a cut of 1 minute.
The time of the cut is skipped by running the earlier processes with equal clock offsets.
"""
import os
import time

from harness.cluster import Cluster
from harness.scenarios.history import decide_slot
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import poll_until

LAGGING_ID, offset_s = 4, -60 if IS_CONTROL else -6 * 3600
cluster = Cluster(7, 2, clients=HTTP_ONLY)
cluster.start_nodes(cluster.ids, clock_offset_s=offset_s)
cluster.wait_for_output(0)
cluster.kill_nodes([LAGGING_ID])
time.sleep(1)
decided_slot = decide_slot(cluster, 0, 5000)
time.sleep(1)
cluster.kill_nodes()
cluster.start_nodes(cluster.ids[:5])
cluster.wait_for_output()
timeout_s = int(os.environ.get('FETCH_TIMEOUT_S', 60))
is_fetched = poll_until(lambda: cluster.http.get_json(LAGGING_ID, f'/v1/slots/{decided_slot}')['state'] == 'decided', timeout_s, 1)
states = [cluster.http.get_json(i, f'/v1/slots/{decided_slot}')['state'] for i in cluster.ids[:5]]
report_result(not is_fetched, f'expected slot={decided_slot} decided at all 5 running controllers within {timeout_s} s; got {states}')
