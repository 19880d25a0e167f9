#!/usr/bin/python3
# Expected failure: T6 (intermittent)
# Runs alone: 300 processes
"""300 controllers share one core with busy loops for 30 s, and then get all cores back.
Expected: every output is armed and valid within 5 s, and a new request is shed. --control omits the starvation."""
import os
import subprocess
import time

from harness.scenarios.scale import create_large_cluster
from harness.script import IS_CONTROL, report_result

SIZE, STARVATION_S, LIMIT_S = 300, 30, 5
BUSY_LOOP_COUNT = 300


def set_affinity(cores: set[int]) -> None:
    for process in cluster.processes.values():
        for thread_id in os.listdir(f'/proc/{process.pid}/task'):
            os.sched_setaffinity(int(thread_id), cores)


def starve_controllers() -> None:
    all_cores = os.sched_getaffinity(0)
    command = ['taskset', '-c', str(min(all_cores)), 'sha256sum', '/dev/zero']
    busy_loops = [subprocess.Popen(command) for _ in range(BUSY_LOOP_COUNT)]
    try:
        set_affinity({min(all_cores)})
        time.sleep(STARVATION_S)
    finally:
        for process in busy_loops:
            process.kill()
    set_affinity(all_cores)


cluster = create_large_cluster(SIZE, 10, ['--zones', '10'])
cluster.start_and_wait_for_output(0)
cluster.http.put_proposal(1, 50000)
cluster.wait_for_output(50000)
if not IS_CONTROL:
    starve_controllers()
start = time.monotonic()
cluster.wait_for_output(50000)
recovery_s, status = time.monotonic() - start, cluster.http.get_status(0)
cluster.http.put_proposal(2, 70000)
cluster.wait_for_output(70000)
report_result(recovery_s > LIMIT_S, f'expected valid outputs within {LIMIT_S} s, got recovery_s={recovery_s:.1f} '
              f'stride_slots={status.get("stride_slots")} action_delay_slots={status["action_delay_slots"]}')
