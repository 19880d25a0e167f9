#!/usr/bin/python3
"""A site loses its link in the slot of a rise to 8 MW, and opens its feeder. The operator releases. Then each
acceptor restarts in turn.

Expected: the feeder, which stays open, is in stranded_kw, or its site is in unknown_share_count. --control omits the restart.
"""
import time

from harness import firewall
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread, wait_until

ORDER_KW, CUT_SITE = 8000, 6
feeder = Feeder(CUT_SITE, ORDER_KW, 1)
grid = Grid(7, 2, [feeder] + [Feeder(site, ORDER_KW, 2) for site in range(5)])
firewall.create_table()
grid.start_cluster()
time.sleep(3)
start_thread(grid.send_order, ORDER_KW)
grid.wait_for_decided_output(ORDER_KW, CUT_SITE)
firewall.isolate_nodes([CUT_SITE])
wait_until(lambda: feeder.is_open, 3)
time.sleep(3)
grid.send_release()
wait_until(lambda: grid.get_fleet()['stranded_kw'] == grid.sum_off_kw() == ORDER_KW)
for acceptor in [] if IS_CONTROL else [i for i in grid.cluster.committee if i != CUT_SITE]:
    grid.cluster.stop_nodes([acceptor])
    grid.cluster.start_nodes([acceptor])
    time.sleep(3)
time.sleep(10)
fleet, off_kw = grid.get_fleet(), grid.sum_off_kw()
report_result(fleet['stranded_kw'] < off_kw and not fleet['unknown_share_count'],
              f'expected stranded_kw={off_kw} or an unknown site, '
              f'got stranded_kw={fleet["stranded_kw"]} unknown_share_count={fleet["unknown_share_count"]}')
