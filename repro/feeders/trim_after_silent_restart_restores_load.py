#!/usr/bin/python3
"""A site and its gateway fail with three feeders shed. After the release, a crew closes those stranded breakers. The
controller returns during the next order, and its gateway stays down.

Expected: the other sites' feeders stay open, and cover the order. --control lets the gateway return too.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 24000, 4
grid = Grid(5, 1, [Feeder(site, 8000, 1 if site == SITE else 2) for site in range(5) for _ in range(3)])
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
time.sleep(1)
grid.silent_sites.add(SITE)
grid.cluster.kill_nodes([SITE])
time.sleep(2)
grid.send_release()
wait_until(lambda: grid.get_fleet()['stranded_kw'] == ORDER_KW)
for feeder in grid.list_site_feeders(SITE):
    feeder.set_position(is_open=False)
grid.send_order(ORDER_KW)
wait_until(lambda: grid.sum_off_kw() == ORDER_KW)
grid.cluster.start_nodes([SITE])
if IS_CONTROL:
    grid.silent_sites.clear()
time.sleep(25)
report_result(grid.sum_off_kw() < ORDER_KW, f'expected at least {ORDER_KW} kW off, got {grid.format_state()}')
