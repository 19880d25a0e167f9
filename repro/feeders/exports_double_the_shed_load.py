#!/usr/bin/python3
"""At noon, the feeders of priority 2, which are half of the nominal load, export. Those of priority 1 carry their nominal
2 MW. All meters and breakers work, and the load factor is current. The order is 40 MW.

Expected: 40 to 48 MW are off after 20 s. --control lets priority 2 carry its nominal load.
"""
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result

ORDER_KW, MAX_OFF_KW = 40_000, 48_000
feeders = [Feeder(site, 2000, 1) for site in range(5) for _ in range(10)]
feeders += [Feeder(site, 2000, 2, 2000 if IS_CONTROL else -500) for site in range(5) for _ in range(10)]
grid = Grid(5, 1, feeders)
grid.start_cluster(awaits_survey=True)
grid.send_order(ORDER_KW)
off_kw = grid.sample_off_kw(20)[-1]
print(grid.format_state())
report_result(not ORDER_KW <= off_kw <= MAX_OFF_KW, f'expected {ORDER_KW} to {MAX_OFF_KW} kW off, got {off_kw} kW')
