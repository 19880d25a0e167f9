#!/usr/bin/python3
"""A site's gateway is down when an order of 24,000 kW selects its three feeders, so others replace them. The gateway returns,
reports 1,000 kW on each closed breaker (nominal: 8,000 kW), and only then reads `open` and opens them.

Expected: they count as measured, so the true off load still covers the order. --control gives them their nominal load.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 24000, 4
late_feeders = [Feeder(SITE, 8000, 1, 8000 if IS_CONTROL else 1000) for _ in range(3)]
grid = Grid(5, 1, [Feeder(site, 8000, 2) for site in range(SITE) for _ in range(3)] + late_feeders)
grid.silent_sites.add(SITE)
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
grid.silent_sites.clear()
wait_until(lambda: all(feeder.is_open for feeder in late_feeders))
time.sleep(25)
report_result(grid.sum_off_kw() < ORDER_KW, f'expected at least {ORDER_KW} kW off, got {grid.format_state()}')
