#!/usr/bin/python3
"""An order needs all 40 feeders, and one of them is inhibited, which leaves 200 kW of 312,200 uncovered. The operator ends that inhibit.

Expected: the feeder opens within 10 s, because no other one can cover the shortfall. With --control, the shortfall is the feeder's whole load.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import poll_until, wait_until

OTHER_KW = 39 * 8000
shortfall_kw = 8000 if IS_CONTROL else get_option('shortfall', 200)
grid = Grid(5, 1, [Feeder(site, 8000) for site in range(5) for _ in range(8)])
feeder = grid.list_site_feeders(3)[3]
grid.start_cluster()
grid.set_inhibit(feeder)
grid.send_order(OTHER_KW + shortfall_kw)
wait_until(lambda: grid.get_fleet()['shed_kw'] == OTHER_KW and grid.get_fleet()['feeders']['at_limit'])
time.sleep(1)
grid.set_inhibit(feeder, is_on=False)
start_s = time.time()
poll_until(lambda: feeder.is_open, get_option('timeout', 20))
delay_s = time.time() - start_s
report_result(delay_s > 10, f'expected an opening within 10 s, got is_open={feeder.is_open} after {delay_s:.1f} s of a shortfall')
