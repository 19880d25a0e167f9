#!/usr/bin/python3
"""A feeder of 8 MW is shed, and a crew inhibits it, so it stays open after the release. The next order is 7 MW.

Expected: the open, inhibited feeder is skipped, and another one opens, so that the load falls by at least 7 MW.
--stuck=1 replaces the inhibit by a breaker that fails to close. --control lets the crew close the breaker first.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import poll_until, wait_until

ORDER_KW = 7000
grid = Grid(5, 1, [Feeder(site, 8000) for site in range(5) for _ in range(2)])
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 8000)
first_feeder, = grid.list_open_feeders()
if get_option('stuck', 0):
    first_feeder.can_close = False
else:
    grid.set_inhibit(first_feeder)
grid.send_release()
wait_until(lambda: grid.get_fleet()['stranded_kw'] == 8000 and first_feeder.command != 'open')
if IS_CONTROL:
    first_feeder.set_position(is_open=False)
time.sleep(5)
print(f'before the second order: {grid.format_state()}')

previous_off_kw = grid.sum_off_kw()
grid.send_order(ORDER_KW)
is_shed = poll_until(lambda: grid.sum_off_kw() - previous_off_kw >= ORDER_KW, 15)
print(f'after the second order: {grid.format_state()}')
report_result(not is_shed, f'expected the second order to disconnect at least {ORDER_KW} kW, '
                           f'got {grid.sum_off_kw() - previous_off_kw} kW')
