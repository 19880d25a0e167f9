#!/usr/bin/python3
"""One block of old history is unreadable (EIO) until it is written again. Every write and sync of the disk succeeds.

Expected: the decisions are fetched again, and the acceptor votes. The control has no unreadable block.
"""
import time

from harness.cluster import Cluster
from harness.faulty_device import FaultyDevice
from harness.scenarios.history import stop_after_history_block
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot

FAULTY_ID = 0
cluster = Cluster(3, 1, clients=HTTP_ONLY)
device = FaultyDevice(cluster, FAULTY_ID)
cluster.start_and_wait_for_output(0)
old_slot = get_slot()
block = stop_after_history_block(cluster, FAULTY_ID, old_slot)
device.set_faults(unreadable_block=0 if IS_CONTROL else block)
for reboot_count in (1, 2):
    cluster.disks.remount_image(FAULTY_ID)
    cluster.start_nodes([FAULTY_ID])
    time.sleep(20)
    voting_problem = cluster.http.get_status(FAULTY_ID)['voting_problem']
    pending_count = cluster.http.count_pending(FAULTY_ID, old_slot, get_slot() - 8)
    exit_status = cluster.stop_nodes([FAULTY_ID])[0]
    print(f'reboot_count={reboot_count} pending_count={pending_count} exit_status={exit_status} voting_problem={voting_problem!r}')
report_result(bool(voting_problem or pending_count), f'expected an acceptor that votes and no pending slot; got is_voting={not voting_problem} pending_count={pending_count}')
