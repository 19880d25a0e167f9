#!/usr/bin/python3
"""One block of old history is unreadable (EIO) until it is written again. Every write and sync of the disk succeeds.

Expected: the decisions are fetched again, and the acceptor votes. The control has no unreadable block.
"""
from faulty_device import *

FAULTY_ID = 0
cluster = Cluster(3, 1)
device = FaultyDevice(cluster, FAULTY_ID)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
old_slot = get_slot()
# A block holds 64 slots. Wait until no current slot is written to that of old_slot.
wait_until(lambda: get_slot() > old_slot // 64 * 64 + 64 + 16, 30)
cluster.kill_nodes([FAULTY_ID], signal.SIGTERM)
segment_start = old_slot // 16384 * 16384
block = find_device_block(f'{cluster.get_data_directory(FAULTY_ID)}/history-{segment_start}', (old_slot - segment_start) * CELL_SIZE_BYTES)
assert block, f'slot={old_slot} has no device block'
device.set_faults(unreadable_block=0 if IS_CONTROL else block)
for reboot_count in (1, 2):
    cluster.unmount_disk(FAULTY_ID)
    cluster.mount_ext4(FAULTY_ID)
    cluster.start_nodes([FAULTY_ID])
    time.sleep(20)
    voting_problem = cluster.get_status(FAULTY_ID)['voting_problem']
    pending_count = cluster.count_pending(FAULTY_ID, old_slot, get_slot() - 8)
    exit_status = cluster.kill_nodes([FAULTY_ID], signal.SIGTERM)[0]
    print(f'reboot_count={reboot_count} pending_count={pending_count} exit_status={exit_status} voting_problem={voting_problem!r}')
report_result(bool(voting_problem or pending_count), f'expected an acceptor that votes and no pending slot; got is_voting={not voting_problem} pending_count={pending_count}')
