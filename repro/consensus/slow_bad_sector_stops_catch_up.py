#!/usr/bin/python3
"""One block of old history is unreadable until it is written again, and each read of it fails after 50 ms, as a drive retries before it reports EIO.

Expected (G19, docs/storage.md#failures): the block's decisions are fetched again within 30 s, and so are the slots that the controller misses in a later cut of 25 s.
In the control, the read fails at once.
"""
from faulty_device import *

FAULTY_ID, ERROR_DELAY_S = 3, 0 if IS_CONTROL else 0.05


class RetryingDevice(FaultyDevice):
    def transfer_blocks(self, opcode, request, image):
        error, reply = super().transfer_blocks(opcode, request, image)
        time.sleep(ERROR_DELAY_S if error else 0)
        return error, reply


cluster = Cluster(4, 1)
device = RetryingDevice(cluster, FAULTY_ID)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
old_slot = get_slot()
# A block holds 64 slots. Wait until no current slot is written to that of old_slot.
wait_until(lambda: get_slot() > old_slot // 64 * 64 + 64 + 16, 30)
cluster.kill_nodes([FAULTY_ID], signal.SIGTERM)
segment_start = old_slot // 16384 * 16384
block = find_device_block(f'{cluster.get_data_directory(FAULTY_ID)}/history-{segment_start}', (old_slot - segment_start) * CELL_SIZE_BYTES)
assert block, f'slot={old_slot} has no device block'
device.set_faults(unreadable_block=block)
cluster.unmount_disk(FAULTY_ID)
cluster.mount_ext4(FAULTY_ID)
cluster.start_nodes([FAULTY_ID])
time.sleep(4)
cut_slot = get_slot()
cluster.isolate_nodes([FAULTY_ID])
time.sleep(25)
cluster.clear_rules()
repair_slot = get_slot()
time.sleep(30)
status = cluster.get_status(FAULTY_ID)
old_count, missed_count = cluster.count_pending(FAULTY_ID, old_slot, old_slot), cluster.count_pending(FAULTY_ID, cut_slot, repair_slot)
report_result(bool(old_count or missed_count), f'expected no pending slot 30 s after the repair; got {old_count} of 1 in the block and {missed_count} of the cut, '
              f'with armed={status["armed"]} and {cluster.count_pending(1, old_slot, repair_slot)} at controller 1')
