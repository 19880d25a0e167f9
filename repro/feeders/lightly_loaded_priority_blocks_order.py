#!/usr/bin/python3
"""Rooftop solar reduces the 30 feeders of priority 1 to 5% of their nominal 8 MW. The 60 feeders of priority 2 carry
130%. All meters and breakers work, and the operator orders 30 MW.

Expected: all of priority 1 open, and then feeders of priority 2, until at least 30 MW are off.
--control makes the feeders of priority 1 export, so that they are skipped.
"""
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until

ORDER_KW = 30_000
feeders = [Feeder(site, 8000, 1, -400 if IS_CONTROL else 400) for site in range(5) for _ in range(6)]
feeders += [Feeder(site, 8000, 2, 10_400) for site in range(5) for _ in range(12)]
grid = Grid(5, 1, feeders)
grid.start_cluster(awaits_survey=True)
grid.send_order(ORDER_KW)
is_shed = poll_until(lambda: grid.sum_off_kw() >= ORDER_KW, 40)
print(grid.format_state())
report_result(not is_shed, f'expected at least {ORDER_KW} kW off within 40 s, got {grid.sum_off_kw()} kW')
