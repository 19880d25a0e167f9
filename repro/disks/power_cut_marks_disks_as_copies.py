#!/usr/bin/python3
"""All 7 acceptors lose power under load, and 5 restart. Expected: valid outputs with the confirmed hold within 8 s.

A power cut is SIGKILL, and a copy of the blocks that have reached the loop device. Every second one coincides with
the replacement of a birth marker. --control restarts all 7.
  --layout=N     index of the shared file system in FILE_SYSTEMS; XFS requires xfsprogs
  --duration=S   seconds during which the power cuts are repeated
"""
import os
import random
import time
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result, run_program
from harness.timing import measure_wait, sleep_until_offset, start_thread

FILE_SYSTEMS = ('btrfs', 'ext4', 'xfs')
cluster = Cluster(7, 2)
disks, image_path = cluster.disks, cluster.disks.shared_image_path


def write_proposals(site: int) -> None:
    while True:
        cluster.modbus.write_proposal(site, random.randrange(1, 999))
        time.sleep(0.1)


def cut_power() -> None:
    cluster.kill_nodes()
    run_program('cp', '--sparse=always', image_path, f'{image_path}.copy')
    disks.unmount_file_system(cluster.disk_root)
    os.replace(f'{image_path}.copy', image_path)
    disks.mount_file_system(cluster.disk_root, '-oloop', image_path)


def restart_and_wait_for_marking(site: int) -> None:
    path = f'{cluster.get_data_directory(site)}/birth'
    cluster.kill_nodes([site])
    modified_at, timeout_at = os.stat(path).st_mtime_ns, time.time() + 10
    cluster.start_nodes([site])
    while os.stat(path).st_mtime_ns == modified_at and not os.path.exists(f'{path}.tmp'):
        assert time.time() < timeout_at, f'site={site} did not replace its marker'
        time.sleep(0.0005)


run_program('truncate', '--size=320M', image_path)
run_program(f'mkfs.{FILE_SYSTEMS[get_option("layout", 0)]}', '-q', image_path)
disks.mount_file_system(cluster.disk_root, '-oloop', image_path)
cluster.start_and_wait_for_output(0)
for site in (1, 2):
    start_thread(write_proposals, site)
deadline, durations_s = time.time() + get_option('duration', 15), []
while time.time() < deadline:
    kilowatts = 1000 * (len(durations_s) + 1)
    time.sleep(random.uniform(0.5, 1))
    cluster.http.put_confirmed_proposal(6, kilowatts)
    if len(durations_s) % 2:
        restart_and_wait_for_marking(3)
    else:
        sleep_until_offset(random.uniform(0, 8))
    cut_power()
    cluster.start_nodes(cluster.ids if IS_CONTROL else range(5))
    durations_s.append(measure_wait(lambda: cluster.has_output(kilowatts), 8))
    if durations_s[-1] is None:
        print([cluster.http.get_status(i).get('voting_problem') for i in range(5)])
    cluster.start_nodes([] if IS_CONTROL else [5, 6])
    cluster.wait_for_output(kilowatts)
report_result(None in durations_s, f'cut_count={len(durations_s)} failure_count={durations_s.count(None)}')
