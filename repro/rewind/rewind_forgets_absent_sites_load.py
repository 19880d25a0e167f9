#!/usr/bin/python3
"""N987: 10,800 kW are shed under clocks that are 1 h ahead. After the rewind, one site with an open feeder of 3,600 kW stays down.

Expected: no further feeder opens, and after a release that feeder is stranded. --control is a full restart with correct clocks.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, FEEDER_KW = 10800, 3600
grid = Grid(5, 1, [Feeder(site, FEEDER_KW) for site in range(5) for _ in range(2)])
cluster = grid.cluster
grid.start_cluster()
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 3600)
cluster.wait_for_output(0)
time.sleep(2)
grid.send_order(ORDER_KW)
wait_until(lambda: grid.sum_off_kw() >= ORDER_KW)
time.sleep(4)
assert grid.sum_off_kw() == ORDER_KW, grid.format_state()
absent_id = next(feeder.site for feeder in grid.list_open_feeders() if feeder.site)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.rewind_directories()
cluster.start_nodes(cluster.list_others([absent_id]))
cluster.wait_for_output(ORDER_KW)
off_kw = grid.sample_off_kw(10)[-1]
grid.send_release()
wait_until(lambda: grid.sum_off_kw() <= FEEDER_KW * 2)
time.sleep(4)
stranded_kw = grid.get_fleet()['stranded_kw']
report_result((off_kw, stranded_kw) != (ORDER_KW, grid.sum_off_kw()),
              f'expected off_kw={ORDER_KW} and then stranded_kw={grid.sum_off_kw()}, got {off_kw} and {stranded_kw}')
