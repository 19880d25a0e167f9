#!/usr/bin/python3
"""An acceptor gets SIGKILL during an append to its vote log, and the others directly afterwards. Five of 7 restart.
Expected: valid outputs within 8 s, in each of 3 repetitions. --control kills between two appends."""
import glob
import os
import signal
import time
from pathlib import Path
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, sleep_until_offset

PWRITE_SYSCALL_NUMBER = '18'
cluster = Cluster(7, 2)
# Synchronous writes are slow enough for a signal to arrive during one.
cluster.disks.create_ext4_image(0)
cluster.disks.mount_file_system(cluster.get_disk_directory(0), '-oloop,sync', cluster.disks.get_image_path(0))
paths = [f'{cluster.get_data_directory(0)}/votes-{index}' for index in (0, 1)]


def list_modification_times() -> list[int]:
    return [os.stat(path).st_mtime_ns for path in paths]


def stop_during_append(pid: int) -> None:
    """Repeat SIGSTOP until it arrives between a write and the next system call of that thread."""
    deadline = time.time() + 60
    while True:
        previous_times = list_modification_times()
        while list_modification_times() == previous_times:
            assert time.time() < deadline, 'no SIGSTOP arrived during an append'
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.01)
        numbers = [Path(path).read_text().split()[0] for path in glob.glob(f'/proc/{pid}/task/*/syscall')]
        if PWRITE_SYSCALL_NUMBER in numbers:
            return
        os.kill(pid, signal.SIGCONT)


cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(6, 20000)
for kill_count in range(1, 4):
    time.sleep(1)
    sleep_until_offset(150)
    if not IS_CONTROL:
        stop_during_append(cluster.processes[0].pid)
    cluster.kill_nodes()
    cluster.start_nodes(range(5))
    has_recovered = poll_until(lambda: cluster.has_output(20000), 8)
    if not has_recovered:
        break
    cluster.start_nodes([5, 6])
    cluster.wait_for_output(20000)
report_result(not has_recovered, f'{kill_count=} voting_problem={cluster.http.get_status(0)["voting_problem"]}')
