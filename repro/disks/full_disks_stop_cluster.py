#!/usr/bin/python3
"""The disks of 3 of 5 acceptors become full while they run.

Expected (docs/storage.md#failures): votes use preallocated space and the history is buffered for 65,536 slots, so a request still sheds load.
The control leaves the disks with free space. --btrfs uses a copy-on-write file system, and needs mkfs.btrfs.
"""
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import poll_until

FULL_DISK_IDS, OBSERVER_ID = [0, 1, 2], 4
cluster = Cluster(5, 1, clients=HTTP_ONLY)
for i in FULL_DISK_IDS:
    if '--btrfs' in sys.argv:
        cluster.disks.mount_btrfs(i)
    else:
        cluster.disks.mount_tmpfs(i, 4096)
cluster.start_and_wait_for_output(0)
time.sleep(6)
for i in [] if IS_CONTROL else FULL_DISK_IDS:
    cluster.disks.fill_disk(i)
# The history needs a new page every 16 s.
time.sleep(25)
proposal_status = cluster.http.put_proposal(OBSERVER_ID, 5000).status
is_shed = poll_until(lambda: cluster.has_output(5000, [OBSERVER_ID]), 5)
status = cluster.http.get_status(OBSERVER_ID)
print(f'voting_problem={cluster.http.get_status(0)["voting_problem"]!r}')
report_result(not is_shed, f'expected a valid output of 5000 kW; got output_kw={status["output"]["setpoint_kw"]} proposal_status={proposal_status} '
              f'decision_age_slots={status["slot"] - status["newest_decided_slot"]}')
