#!/usr/bin/python3
"""All breakers open after 4 s, which is later than the breaker timeout of 1 s. The order is 16 MW, or two feeders.

Expected: once all have reported, the surplus closes, so that at most 24 MW stay off. --control uses breakers of 0.1 s.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until

ORDER_KW, MAX_OFF_KW = 16_000, 24_000
grid = Grid(5, 1, [Feeder(site, 8000, travel_s=0.1 if IS_CONTROL else 4) for site in range(5) for _ in range(6)])
grid.start_cluster()
grid.send_order(ORDER_KW)
time.sleep(12)
is_trimmed = poll_until(lambda: ORDER_KW <= grid.sum_off_kw() <= MAX_OFF_KW, 40)
print(grid.format_state())
report_result(not is_trimmed, f'expected {ORDER_KW} to {MAX_OFF_KW} kW off, got {grid.sum_off_kw()} kW')
