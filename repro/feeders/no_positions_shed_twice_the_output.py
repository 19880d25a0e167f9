#!/usr/bin/python3
"""The gateways report each feeder's load, which falls to 0 kW when its breaker opens, but no position. The order is 7 MW.

Expected: at most two feeders of 8 MW open. --control reports the positions.
"""
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result

ORDER_KW, MAX_OFF_KW = 7000, 16_000
grid = Grid(5, 1, [Feeder(site, 8000, reports_position=IS_CONTROL) for site in range(5) for _ in range(6)])
grid.start_cluster()
grid.send_order(ORDER_KW)
off_kw = grid.sample_off_kw(35)[-1]
print(grid.format_state())
report_result(not ORDER_KW <= off_kw <= MAX_OFF_KW, f'expected {ORDER_KW} to {MAX_OFF_KW} kW off, got {off_kw} kW')
