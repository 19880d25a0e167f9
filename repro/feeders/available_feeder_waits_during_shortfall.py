#!/usr/bin/python3
"""Half of 40 feeders export. An order needs all the others, and one of those is inhibited. The operator ends that inhibit.

Expected: the feeder opens within 10 s, because no other one can cover the shortfall. --control has no exporting feeders.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

ORDER_KW = 160000
loads_kw = [8000] * 4 + ([] if IS_CONTROL else [-1000] * 4)
grid = Grid(5, 1, [Feeder(site, 8000, load_kw=load_kw) for site in range(5) for load_kw in loads_kw])
feeder = grid.list_site_feeders(3)[3]
grid.start_cluster()
grid.set_inhibit(feeder)
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW - feeder.load_kw and grid.get_fleet()['feeders']['at_limit'])
time.sleep(1)
grid.set_inhibit(feeder, is_on=False)
start_s = time.time()
poll_until(lambda: feeder.is_open, 45)
delay_s = time.time() - start_s
report_result(delay_s > 10, f'expected an opening within 10 s, got is_open={feeder.is_open} after {delay_s:.1f} s of a shortfall')
