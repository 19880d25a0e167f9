#!/usr/bin/python3
"""An order of 16,000 kW selects two feeders of 8,000 kW. One breaker opens late, so a third feeder opens too.

Expected (docs/feeders.md: "A surplus above 5% closes after 16 s"): the surplus of 50% closes. --control has no late breaker.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result

ORDER_KW = 16000
grid = Grid(5, 1, [Feeder(site, 8000, 1 if site < 2 else 2) for site in range(5)])
grid.feeders[0].travel_s = 0.1 if IS_CONTROL else 3
grid.start_cluster()
grid.send_order(ORDER_KW)
time.sleep(40)
report_result(grid.sum_off_kw() != ORDER_KW, f'expected {ORDER_KW} kW off after 40 s, got {grid.format_state()}')
