#!/usr/bin/python3
"""The block device of one running controller stalls, while a peer with a replaced disk fetches old history.

Expected: the controller with the stalled disk still learns, reports and applies a new output. The control replaces no disk.
"""
import glob
import os
import time

from harness.cluster import Cluster
from harness.faulty_device import FaultyDevice
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import sleep_until_offset

cluster = Cluster(6, 1, clients=HTTP_ONLY)
STALLED_ID, REPLACED_ID, PROPOSER_ID = cluster.list_others(cluster.committee)[0], *cluster.committee[:2]
device = FaultyDevice(cluster, STALLED_ID)
cluster.start_and_wait_for_output(0)
for kilowatts in range(1, 161):
    sleep_until_offset(100)
    cluster.http.start_one_slot_proposal(PROPOSER_ID, kilowatts)
time.sleep(3)
# Old history is not in the page cache of a host that has rebooted, or has less memory than history.
for path in glob.glob(cluster.get_data_directory(STALLED_ID) + '/history-*'):
    with open(path, 'rb') as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
# The controller reads its recent pages into the cache again.
time.sleep(5)
device.set_faults(is_stalled=True)
time.sleep(3)
if not IS_CONTROL:
    for _ in range(3):
        cluster.kill_nodes([REPLACED_ID])
        cluster.disks.erase_data([REPLACED_ID])
        cluster.start_nodes([REPLACED_ID])
        time.sleep(3)
        if cluster.http.send_request(STALLED_ID, 'GET', '/v1/output', timeout_s=1).status == 0:
            break
cluster.http.put_confirmed_proposal(PROPOSER_ID, 5000)
cluster.wait_for_output(5000, [PROPOSER_ID])
time.sleep(8)
status, body = cluster.http.send_request(STALLED_ID, 'GET', '/v1/output', timeout_s=5)
output_kilowatts = body.get('output', {}).get('setpoint_kw')
for path in glob.glob(f'/proc/{cluster.processes[STALLED_ID].pid}/task/*'):
    if open(path + '/stat').read().rsplit(') ', 1)[1][0] == 'D':
        print(f'blocked thread: syscall={open(path + "/syscall").read().split()[0]} wchan={open(path + "/wchan").read()}')
report_result(output_kilowatts != 5000, f'expected GET /v1/output to answer 5000 kW; got status={status} (0 is no reply) output_kw={output_kilowatts} '
              f'unlisted={cluster.http.get_status(PROPOSER_ID)["unlisted"]}')
