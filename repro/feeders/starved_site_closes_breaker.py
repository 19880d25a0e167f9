#!/usr/bin/python3
# Expected failure: N627 (intermittent)
# Runs alone: busy loops starve one core
"""Seven sites shed two feeders for a standing order. They then share one core with busy loops, and one or two at a time are paused for up to 3 s.
Expected: no `close` takes the off load below the order. --control omits the starvation and the pauses. Options: --seconds=60 --seed=1."""
import os
import random
import signal
import subprocess
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import wait_until

ORDER_KW, BUSY_LOOP_COUNT = 16_000, 12
generator, core = random.Random(get_option('seed', 1)), min(os.sched_getaffinity(0))
grid = Grid(7, 2, [Feeder(site, 8000) for site in range(7) for _ in range(2)])
cluster, samples_kw, pause_count = grid.cluster, [], 0
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.sum_off_kw() >= ORDER_KW)
command = ['taskset', '-c', str(core), 'sha256sum', '/dev/zero']
busy_loops = [] if IS_CONTROL else [subprocess.Popen(command) for _ in range(BUSY_LOOP_COUNT)]
try:
    for process in cluster.processes.values():
        for thread_id in os.listdir(f'/proc/{process.pid}/task'):
            os.sched_setaffinity(int(thread_id), {core})
    end_s = time.monotonic() + get_option('seconds', 60)
    while time.monotonic() < end_s:
        paused_ids = [] if IS_CONTROL else list({generator.choice(grid.list_open_feeders() or grid.feeders).site, generator.choice(cluster.ids)})
        cluster.signal_nodes(paused_ids, signal.SIGSTOP)
        samples_kw += grid.sample_off_kw(generator.uniform(0.02, 3))
        cluster.signal_nodes(paused_ids, signal.SIGCONT)
        samples_kw += grid.sample_off_kw(generator.uniform(0.1, 3))
        pause_count += len(paused_ids)
finally:
    for busy_loop in busy_loops:
        busy_loop.kill()
closing_count = sum(not is_open for feeder in grid.feeders for _, is_open in feeder.position_changes)
report_result(min(samples_kw) < ORDER_KW, f'expected at least {ORDER_KW} kW off, got min_off_kw={min(samples_kw)}; {pause_count=} {closing_count=}')
