#!/usr/bin/python3
"""The device fails the writes of one history block until the controller has noticed, and then works again.

Expected: the acceptor votes again within 30 s, without a restart. The control fails no write.
"""
import time

from harness.cluster import Cluster
from harness.disks import CELL_SIZE_BYTES
from harness.faulty_device import FaultyDevice, find_device_block
from harness.script import IS_CONTROL, report_result, run_program
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, poll_until, wait_until

FAULTY_ID = 0
cluster = Cluster(3, 1, clients=HTTP_ONLY)
device = FaultyDevice(cluster, FAULTY_ID)
cluster.start_and_wait_for_output(0)
first = get_slot()
time.sleep(6)
wait_until(lambda: 4 < get_slot() % 64 < 48)
slot = get_slot()
path = f'{cluster.get_data_directory(FAULTY_ID)}/history-{slot // 16384 * 16384}'
# The sync allocates the block, so that find_device_block can name it.
run_program('sync', path)
block = find_device_block(path, slot % 16384 * CELL_SIZE_BYTES)
assert block, f'slot={slot} has no device block'
if not IS_CONTROL:
    device.set_faults(unwritable_block=block)
    wait_until(lambda: cluster.http.get_status(FAULTY_ID)['voting_problem'], 40)
    device.set_faults()
run_program('dd', 'if=/dev/zero', f'of={cluster.get_disk_directory(FAULTY_ID)}/probe', 'bs=4k', 'count=4', 'conv=fsync', 'status=none')
is_voting = poll_until(lambda: not cluster.http.get_status(FAULTY_ID)['voting_problem'], 30, 0.5)
report_result(not is_voting, f'expected votes within 30 s of the end of the fault; got is_voting={is_voting} '
              f'pending_count={cluster.http.count_pending(FAULTY_ID, first, get_slot() - 8)}')
