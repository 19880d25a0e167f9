#!/usr/bin/python3
"""After a long power cut, the controllers return in stages. Recovery then never closes a slot, although all are up.

Default: a cut of 1 h, 5 of 7 controllers run for 55 s, a cut of 5 h, all 7 return. The control returns all 7 both times.
--staggered (6 minutes): one cut of 24 h; 11 of 19 return, and then one more every 25 s. Its control returns all at once.
The time of a cut is skipped by running the earlier processes with equal clock offsets; no clock steps or goes back.
Expected: once all controllers run, recovery closes open slots.
"""
import os
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.history import decide_slot
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, poll_until

HOUR_S, RANGE_SLOTS = 3600, 1024
is_staggered = '--staggered' in sys.argv
cluster = Cluster(19, 8, clients=HTTP_ONLY) if is_staggered else Cluster(7, 2, clients=HTTP_ONLY)
first_offset_s = -(24 if is_staggered else 6) * HOUR_S
cluster.start_nodes(cluster.ids, clock_offset_s=first_offset_s)
cluster.wait_for_output(0)
decided_slot = decide_slot(cluster, 0, 5000)
time.sleep(1)
cluster.kill_nodes(cluster.ids)
if is_staggered:
    return_slot = get_slot()
    if not IS_CONTROL:
        cluster.start_nodes(cluster.ids[:11])
        time.sleep(100)
        for i in cluster.ids[11:]:
            time.sleep(25)
            cluster.start_nodes([i])
else:
    cluster.start_nodes(cluster.ids if IS_CONTROL else cluster.ids[:5], clock_offset_s=-5 * HOUR_S)
    cluster.wait_for_output()
    time.sleep(int(os.environ.get('PARTIAL_RETURN_S', 55)))
    cluster.kill_nodes()
    return_slot = get_slot()
cluster.start_nodes(cluster.list_others(cluster.processes))
cluster.wait_for_output()
sample_slots = range(return_slot - 64 * RANGE_SLOTS + RANGE_SLOTS // 2, return_slot, RANGE_SLOTS)


def count_closed_samples():
    return sum(cluster.http.get_json(0, f'/v1/slots/{slot}')['state'] != 'pending' for slot in sample_slots)


timeout_s = int(os.environ.get('RECOVERY_TIMEOUT_S', 40))
poll_until(lambda: count_closed_samples() >= 5, timeout_s, 2)
closed_count = count_closed_samples()
if '--replace-disk' in sys.argv:
    cluster.kill_nodes([6])
    cluster.disks.erase_data([6])
    cluster.start_nodes([6])
    poll_until(lambda: cluster.http.get_json(6, f'/v1/slots/{decided_slot}').get('state') == 'decided', timeout_s, 2)
    print(f'slot={decided_slot} states={[cluster.http.get_json(i, f"/v1/slots/{decided_slot}")["state"] for i in cluster.ids]}')
valid_count = sum(cluster.has_output(ids=[i]) for i in cluster.ids)
report_result(closed_count < 5, f'expected at least 5 of {len(sample_slots)} sampled slots of the cut closed within {timeout_s} s; '
              f'got {closed_count}, with {valid_count} of {len(cluster.ids)} outputs valid')
