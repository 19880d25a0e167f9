#!/usr/bin/python3
"""A controller reboots with a slow disk, and searches 30 minutes of history for gaps. The disk stalls at a read of the oldest part. `config apply` then lowers retention_slots to 1,024.

Expected (C1, O17): the controller keeps running.
Usage: BINARY [--control]. In the control the disk does not stall.
"""
from faulty_device import *

FAULTY_ID, AGE_S = 3, 3600


class StallingDevice(FaultyDevice):
    def transfer_blocks(self, opcode, request, image):
        error, reply = super().transfer_blocks(opcode, request, image)
        if not error:
            return error, reply
        self.set_faults(is_stalled=not IS_CONTROL)
        return super().transfer_blocks(opcode, request, image)


cluster = Cluster(4, 1, settings={'retention_slots': 16000})
device = StallingDevice(cluster, FAULTY_ID)
# The offset only makes the history AGE_S long.
cluster.start_nodes(cluster.ids, -AGE_S)
cluster.wait_for_output(0)
old_slot = get_slot(-AGE_S)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: cluster.count_pending(FAULTY_ID, old_slot, get_slot() - 8) == 0, 40)
cluster.kill_nodes([FAULTY_ID], signal.SIGTERM)
block = find_device_block(f'{cluster.get_data_directory(FAULTY_ID)}/history-{(old_slot // 1024 + 1) * 1024}', 0)
assert block, 'the second history segment has no device block'
cluster.unmount_disk(FAULTY_ID)
cluster.mount_ext4(FAULTY_ID)
edited_path = cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as edited_file:
    edited_file.write(open(cluster.config_path).read().replace('retention_slots: 16000', 'retention_slots: 1024'))
device.set_faults(unreadable_block=block, delay_ms=150)
cluster.start_nodes([FAULTY_ID])
wait_until(lambda: struct.unpack('4q', device.faults)[0] == 0, 40)
run_command(cluster.binary, 'config', 'apply', edited_path, '--config', cluster.config_path, '--id', '0')
# The deferred Close of a panic waits for the disk.
time.sleep(3)
device.set_faults()
has_exited = poll_until(lambda: 'panic: ' in cluster.read_log(FAULTY_ID), 10)
report_result(has_exited, f'expected no panic; got {re.findall("panic: .*", cluster.read_log(FAULTY_ID))}')
