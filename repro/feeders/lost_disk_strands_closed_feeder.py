#!/usr/bin/python3
"""A site sheds a feeder that reports only its load, and crashes. The order is released. The site returns with an empty
disk, and closes that breaker. A second order follows.

Expected: no load is stranded once the feeder has reported its load again, and the second order opens it, because it has
priority 1. With --control, the feeder reports its position too.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

ORDER_KW, SITE = 8000, 6
feeder = Feeder(SITE, ORDER_KW, 1, reports_position=IS_CONTROL)
grid = Grid(7, 1, [feeder] + [Feeder(site, ORDER_KW, 2) for site in range(5)], ['--breaker-timeout', '3s'])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
time.sleep(2)
cluster.kill_nodes([SITE])
time.sleep(2)
grid.send_release()
time.sleep(2)
cluster.disks.erase_data([SITE])
cluster.start_nodes([SITE])
wait_until(lambda: not feeder.is_open)
poll_until(lambda: grid.get_fleet()['stranded_kw'] == 0, 35)
time.sleep(4)
stranded_kw = grid.get_fleet()['stranded_kw']
grid.send_order(ORDER_KW)
time.sleep(6)
report_result(stranded_kw or not feeder.is_open,
              f'expected stranded_kw=0 and an open {feeder.name}, got stranded_kw={stranded_kw}; {grid.format_state()}')
