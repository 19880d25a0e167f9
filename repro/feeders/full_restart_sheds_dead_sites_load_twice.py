#!/usr/bin/python3
"""One site sheds the whole order of 16 MW, crashes, and stays down. All other controllers lose power, and restart.

Expected: 16 MW stay off, and never more. --control omits the restart.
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
if not IS_CONTROL:
    cluster.kill_nodes(cluster.list_others([SITE]))
    cluster.start_nodes(cluster.list_others([SITE]))
cluster.wait_for_output(ORDER_KW)
samples_kw = set(grid.sample_off_kw(10))
report_result(samples_kw != {ORDER_KW}, f'expected {ORDER_KW} kW off, got {samples_kw}; {grid.format_state()}')
