#!/usr/bin/python3
"""One site sheds the whole order of 16 MW, crashes, and returns with an empty disk.

Expected: 16 MW stay off, and never more. The release closes its breakers. --control keeps the disk.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 16_000, 6
grid = Grid(7, 1, [Feeder(SITE, 8000, 1) for _ in range(2)] + [Feeder(site, 8000, 2) for site in range(5)])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
time.sleep(2)
cluster.kill_nodes([SITE])
time.sleep(3)
cluster.disks.erase_data([] if IS_CONTROL else [SITE])
cluster.start_nodes([SITE])
samples_kw, fleet = set(grid.sample_off_kw(10)), grid.get_fleet()
if samples_kw != {ORDER_KW} or (fleet['shed_kw'], fleet['stranded_kw']) != (ORDER_KW, 0):
    report_result(True, f'expected {ORDER_KW} kW off and shed, got {samples_kw}; {grid.format_state()}')
grid.send_release()
time.sleep(3)
report_result(grid.sum_off_kw() != 0, f'expected off_kw=0 after the release, got {grid.format_state()}')
