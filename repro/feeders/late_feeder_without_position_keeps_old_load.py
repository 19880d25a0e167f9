#!/usr/bin/python3
"""A gateway without position contacts is silent when its feeder is selected with 12,000 kW. It returns, reports 3,000 kW, and opens the breaker.

Expected: the feeder counts with 3,000 kW, so the order stays covered. --control has position contacts.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW = 12000
feeder = Feeder(1, ORDER_KW, 1, reports_position=IS_CONTROL)
grid = Grid(5, 1, [feeder] + [Feeder(site, 3000, 2) for site in range(2, 5) for _ in range(2)])
grid.start_cluster()
grid.silent_sites.add(feeder.site)
time.sleep(0.2)
grid.send_order(ORDER_KW)
wait_until(lambda: grid.sum_off_kw() >= ORDER_KW)
feeder.load_kw = 3000
grid.silent_sites.clear()
time.sleep(25)
report_result(grid.sum_off_kw() < ORDER_KW, f'expected {ORDER_KW} kW off, got {grid.format_state()}')
