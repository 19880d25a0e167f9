#!/usr/bin/python3
"""Datagrams from one site to one peer are lost, and all other paths work. The order falls from 60 to 20 MW, and
that site closes its feeders. The site crashes 5 s later, the path is repaired, and
the order rises to 40 MW.

Expected: at least 40 MW are off, and the fleet view's shed_kw is at most what is off. --control omits the loss.
"""
import time

from harness import firewall
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

SIZE, SITE, ORDER_KW = 15, 7, 40_000
PEER = (SITE + SIZE // 2) % SIZE
feeders = [Feeder(site, 2000, 1) for site in range(5) for _ in range(4)] + [Feeder(SITE, 2000, 2) for _ in range(10)]
grid = Grid(SIZE, 1, feeders + [Feeder(site, 2000, 3) for site in range(5) for _ in range(4)])
grid.start_cluster()
grid.send_order(60_000)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 60_000)
time.sleep(3)
if not IS_CONTROL:
    firewall.drop_datagrams([SITE], [PEER])
grid.send_order(20_000)
wait_until(lambda: not any(feeder.is_open for feeder in grid.list_site_feeders(SITE)), 5)
time.sleep(5)
assert grid.get_fleet()['site_counts']['live'] == SIZE, 'the loss has unlisted a site'
grid.cluster.kill_nodes([SITE])
firewall.clear_rules()
time.sleep(5)
grid.send_order(ORDER_KW)
time.sleep(15)
print(grid.format_state())
off_kw, shed_kw = grid.sum_off_kw(), grid.get_fleet()['shed_kw']
report_result(off_kw < ORDER_KW or shed_kw > off_kw,
              f'expected at least {ORDER_KW} kW off, and shed_kw at most that, got off_kw={off_kw} shed_kw={shed_kw}')
