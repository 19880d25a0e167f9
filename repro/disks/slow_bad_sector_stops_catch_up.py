#!/usr/bin/python3
"""One block of old history is unreadable until it is written again, and each read of it fails after 50 ms, as a drive retries before it reports EIO.

Expected (G19, docs/storage.md#failures): the block's decisions are fetched again within 30 s, and so are the slots that the controller misses in a later cut of 25 s.
In the control, the read fails at once.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.faulty_device import FaultyDevice
from harness.scenarios.history import stop_after_history_block
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot

FAULTY_ID, ERROR_DELAY_S = 3, 0 if IS_CONTROL else 0.05


class RetryingDevice(FaultyDevice):
    def transfer_blocks(self, opcode, request, image):
        error, reply = super().transfer_blocks(opcode, request, image)
        time.sleep(ERROR_DELAY_S if error else 0)
        return error, reply


cluster = Cluster(4, 1, clients=HTTP_ONLY)
device = RetryingDevice(cluster, FAULTY_ID)
cluster.start_and_wait_for_output(0)
old_slot = get_slot()
block = stop_after_history_block(cluster, FAULTY_ID, old_slot)
device.set_faults(unreadable_block=block)
cluster.disks.remount_image(FAULTY_ID)
cluster.start_nodes([FAULTY_ID])
time.sleep(4)
cut_slot = get_slot()
firewall.isolate_nodes([FAULTY_ID])
time.sleep(25)
firewall.clear_rules()
repair_slot = get_slot()
time.sleep(30)
status = cluster.http.get_status(FAULTY_ID)
old_count, missed_count = cluster.http.count_pending(FAULTY_ID, old_slot, old_slot), cluster.http.count_pending(FAULTY_ID, cut_slot, repair_slot)
report_result(bool(old_count or missed_count), f'expected no pending slot 30 s after the repair; got {old_count} of 1 in the block and {missed_count} of the cut, '
              f'with armed={status["armed"]} and {cluster.http.count_pending(1, old_slot, repair_slot)} at controller 1')
