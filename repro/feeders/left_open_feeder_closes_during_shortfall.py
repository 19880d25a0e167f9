#!/usr/bin/python3
"""A site's gateway is down during a release, so its breakers stay open. The next order needs every feeder. The gateway returns.

Expected: no breaker closes while less than the output would stay off. --control lets the gateway return before the second order.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 80000, 2
grid = Grid(5, 1, [Feeder(site, 8000, priority) for site in range(5) for priority in (1, 2)])
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
grid.silent_sites.add(SITE)
time.sleep(0.2)
grid.send_release()
time.sleep(3)
if IS_CONTROL:
    grid.silent_sites.clear()
    time.sleep(4)
grid.send_order(ORDER_KW)
wait_until(lambda: grid.sum_off_kw() == ORDER_KW)
time.sleep(2)
print(grid.format_state())
grid.silent_sites.clear()
samples_kw = grid.sample_off_kw(20)
short_s = sum(kilowatts < ORDER_KW for kilowatts in samples_kw) * 0.05
report_result(min(samples_kw) < ORDER_KW, f'expected {ORDER_KW} kW off, got down to {min(samples_kw)} kW for {short_s:.1f} s')
