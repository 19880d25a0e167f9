#!/usr/bin/python3
"""A site sheds two feeders with a nominal load of 6 MW, whose true loads are 9 and 1 MW, and loses its disk.
A crew then inhibits the larger one, and closes it.

Expected: others replace its 9 MW, and shed_kw is not above the true load. --control keeps the disk.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result

ORDER_KW, SITE = 10_000, 6
large = Feeder(SITE, 6000, 1, load_kw=9000)
grid = Grid(7, 1, [large, Feeder(SITE, 6000, 1, load_kw=1000)] + [Feeder(site, 1000, 2) for site in range(5) for _ in range(3)],
            ['--breaker-timeout', '3s'])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
time.sleep(5)
cluster.kill_nodes([SITE])
time.sleep(2)
cluster.disks.erase_data([] if IS_CONTROL else [SITE])
cluster.start_nodes([SITE])
time.sleep(8)
grid.set_inhibit(large)
time.sleep(0.5)
large.set_position(False)
time.sleep(10)
report_result(grid.sum_off_kw() < ORDER_KW, f'expected at least {ORDER_KW} kW off, got {grid.format_state()}')
