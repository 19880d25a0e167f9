#!/usr/bin/python3
"""A site with an open feeder returns with an empty disk, and the operator releases. The breaker fails to close.
With --without-position, the breaker works but reports only its load, and the event goes on.

Expected: the open feeder is in shed_kw or stranded_kw. --control keeps the disk.
"""
import sys
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 8000, 4
has_position = '--without-position' not in sys.argv
feeder = Feeder(SITE, ORDER_KW, 1, reports_position=has_position, can_close=not has_position)
grid = Grid(5, 1, [feeder] + [Feeder(site, ORDER_KW, 2) for site in range(SITE)])
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
time.sleep(2)
grid.cluster.kill_nodes([SITE])
grid.cluster.disks.erase_data([] if IS_CONTROL else [SITE])
time.sleep(2)
grid.cluster.start_nodes([SITE])
time.sleep(6)
if has_position:
    grid.send_release()
time.sleep(8)
fleet = grid.get_fleet()
report_result(fleet['shed_kw'] + fleet['stranded_kw'] < grid.sum_off_kw() and not fleet['unknown_share_count'],
              f'expected all off load in shed_kw or stranded_kw, got {grid.format_state()}')
