#!/usr/bin/python3
"""The order falls from 60 to 20 MW. One site loses its link in the slot of the fall, after it has acknowledged that slot.
It applies the slot at the action time, and closes its feeders. No certificate has those closings.

Expected: at least 20 MW stay off, and the fleet view's shed_kw is at most what is off.
--control cuts the link 2 s after the fall.
"""
import time

from harness import firewall
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread, wait_until

HIGH_KW, LOW_KW, CUT_SITE = 60_000, 20_000, 6
# The fall restores priority 2, which is at CUT_SITE, and none of priority 1.
feeders = [Feeder(site, 2000, 1) for site in range(5) for _ in range(4)] + [Feeder(CUT_SITE, 2000, 2) for _ in range(10)]
grid = Grid(7, 1, feeders + [Feeder(site, 2000, 3) for site in range(5) for _ in range(4)])
grid.start_cluster()
grid.send_order(HIGH_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == HIGH_KW)
time.sleep(3)

start_thread(grid.send_order, LOW_KW)
grid.wait_for_decided_output(LOW_KW, CUT_SITE)
if IS_CONTROL:
    time.sleep(2)
firewall.isolate_nodes([CUT_SITE])
time.sleep(1)
assert not any(feeder.is_open for feeder in grid.list_site_feeders(CUT_SITE)), 'the cut site has not applied the fall'
time.sleep(15)
print(grid.format_state())
off_kw, shed_kw = grid.sum_off_kw(), grid.get_fleet()['shed_kw']
report_result(off_kw < LOW_KW or shed_kw > off_kw,
              f'expected at least {LOW_KW} kW off, and shed_kw at most that, got off_kw={off_kw} shed_kw={shed_kw}')
