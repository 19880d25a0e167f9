#!/usr/bin/python3
"""A site crashes with a shed feeder. The event ends, and a crew closes that breaker locally. In the next event, another
feeder replaces it. The site then restarts with its disk, 6 s before its gateway's next cyclic report.

Expected: the returning site opens nothing, because the order is already shed. --control reports at once after the restart.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 7000, 6
feeder = Feeder(SITE, 8000, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(5)])
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 8000)
time.sleep(2)
grid.cluster.kill_nodes([SITE])
time.sleep(2)
grid.send_release()
time.sleep(2)
feeder.set_position(is_open=False)
grid.send_order(ORDER_KW)
wait_until(lambda: grid.sum_off_kw() == 8000)
time.sleep(2)

if not IS_CONTROL:
    grid.sites_between_cycles.add(SITE)
grid.cluster.start_nodes([SITE])
time.sleep(6)
grid.sites_between_cycles.clear()
time.sleep(10)
print(grid.format_state())
report_result(feeder.opening_count > 1, f'expected opening_count=1 and 8000 kW off, '
                                        f'got opening_count={feeder.opening_count} and {grid.sum_off_kw()} kW')
