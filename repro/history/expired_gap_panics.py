#!/usr/bin/python3
"""A controller reboots with a slow disk, and searches 30 minutes of history for gaps. The disk stalls at a read of the oldest part. `config apply` then lowers retention_slots to 1,024.

Expected (C1, O17): the controller keeps running.
Usage: BINARY [--control]. In the control the disk does not stall.
"""
import re
import struct
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.faulty_device import FaultyDevice, find_device_block
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, poll_until, wait_until

FAULTY_ID, AGE_S = 3, 3600


class StallingDevice(FaultyDevice):
    def transfer_blocks(self, opcode, request, image):
        error, reply = super().transfer_blocks(opcode, request, image)
        if not error:
            return error, reply
        self.set_faults(is_stalled=not IS_CONTROL)
        return super().transfer_blocks(opcode, request, image)


cluster = Cluster(4, 1, clients=HTTP_ONLY)
cluster.edit_cluster_file(lambda text: set_key(text, 'retention_slots', 16000))
device = StallingDevice(cluster, FAULTY_ID)
# The offset only makes the history AGE_S long.
cluster.start_nodes(cluster.ids, clock_offset_s=-AGE_S)
cluster.wait_for_output(0)
old_slot = get_slot(-AGE_S)
cluster.stop_nodes(cluster.ids)
cluster.start_and_wait_for_output(0)
wait_until(lambda: cluster.http.count_pending(FAULTY_ID, old_slot, get_slot() - 8) == 0, 40)
cluster.stop_nodes([FAULTY_ID])
block = find_device_block(f'{cluster.get_data_directory(FAULTY_ID)}/history-{(old_slot // 1024 + 1) * 1024}', 0)
assert block, 'the second history segment has no device block'
cluster.disks.remount_image(FAULTY_ID)
edited_path = cluster.write_file('edited.yaml', cluster.read_cluster_file().replace('retention_slots: 16000', 'retention_slots: 1024'))
device.set_faults(unreadable_block=block, delay_ms=150)
cluster.start_nodes([FAULTY_ID])
wait_until(lambda: struct.unpack('4q', device.faults)[0] == 0, 40)
cluster.cli.run_with_id(0, 'config', 'apply', edited_path)
# The deferred Close of a panic waits for the disk.
time.sleep(3)
device.set_faults()
has_exited = poll_until(lambda: 'panic: ' in cluster.read_log(FAULTY_ID), 10)
report_result(has_exited, f'expected no panic; got {re.findall("panic: .*", cluster.read_log(FAULTY_ID))}')
