#!/usr/bin/python3
"""The first feeder of the merit order exports 3 MW, and the gateway has reported that. The site's controller restarts with
its disk. An order of 5 MW follows before the gateway's next cyclic report, which comes 8 s after the restart.
With --tripped=1, protection has opened that feeder instead.

Expected: the feeder is skipped, so that the order disconnects at least 5 MW, and shed_kw is at most what it disconnects.
--control omits the restart.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, get_option, report_result

ORDER_KW, SITE, REPORT_DELAY_S = 5000, 6, 8
feeder = Feeder(SITE, 8000, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(5)])
if get_option('tripped', 0):
    feeder.set_position(is_open=True)
else:
    feeder.load_kw = -3000
grid.start_cluster(awaits_survey=True)
grid.sites_between_cycles.add(SITE)
report_at_s = time.time() + REPORT_DELAY_S
if not IS_CONTROL:
    grid.cluster.stop_nodes([SITE])
    grid.cluster.start_nodes([SITE])
    grid.cluster.wait_for_output(0)
time.sleep(1)
grid.send_order(ORDER_KW)
assert time.time() < report_at_s - 1, 'the order is later than the cyclic report'
time.sleep(report_at_s - time.time())
grid.sites_between_cycles.clear()
time.sleep(20)
print(grid.format_state())
off_kw, shed_kw = grid.sum_off_kw(), grid.get_fleet()['shed_kw']
report_result(off_kw < ORDER_KW or shed_kw > off_kw,
              f'expected at least {ORDER_KW} kW off, and shed_kw at most that, got off_kw={off_kw} shed_kw={shed_kw}')
