#!/usr/bin/python3
"""A controller's disk is full, and holds history segments that are past the retention.

Expected: it deletes them like its peers, and votes again. The control leaves free space.
Short runs with equal clock offsets create the old segments; no clock steps or goes back.
"""
import os
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.scenarios.history import run_across_segment_start
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import poll_until, wait_until

FULL_DISK_ID, SEGMENT_S = 1, 64
cluster = Cluster(5, 1, clients=HTTP_ONLY)
cluster.edit_cluster_file(lambda text: set_key(text, 'retention_slots', 1024))
cluster.disks.mount_tmpfs(FULL_DISK_ID, 4096)


def list_segments(i):
    return sorted(name for name in os.listdir(cluster.get_data_directory(i)) if name.startswith('history-'))


segment_start_s = time.time() // SEGMENT_S * SEGMENT_S
for age in range(12, 1, -1):
    run_across_segment_start(cluster, segment_start_s - age * SEGMENT_S)
# The last run starts 15 s before the end of a segment, whose successor makes the oldest one expire.
cluster.kill_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=segment_start_s - SEGMENT_S - 15 - int(time.time()))
cluster.wait_for_output(0)
time.sleep(3)
oldest_segment = list_segments(FULL_DISK_ID)[0]
if not IS_CONTROL:
    cluster.disks.fill_disk(FULL_DISK_ID)
wait_until(lambda: oldest_segment not in list_segments(0), 60)
is_deleted = poll_until(lambda: oldest_segment not in list_segments(FULL_DISK_ID), int(os.environ.get('PRUNE_TIMEOUT_S', 40)), 1)
print(f'segment_counts={[len(list_segments(i)) for i in cluster.ids]} voting_problem={cluster.http.get_status(FULL_DISK_ID)["voting_problem"]!r}')
report_result(not is_deleted, f'expected the expired {oldest_segment} to be deleted; got is_deleted={is_deleted}')
