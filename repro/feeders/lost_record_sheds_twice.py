#!/usr/bin/python3
"""One site sheds the whole order of 16 MW, crashes, and returns with an empty disk. With --witnesses=1 it stays down
instead, and all other controllers restart.

Expected: 16 MW stay off, and no more. --control keeps the disk, or omits the restart of the others.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 16_000, 6
grid = Grid(7, 1, [Feeder(SITE, 8000, 1) for _ in range(2)] + [Feeder(site, 8000, 2) for site in range(5)])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
time.sleep(2)
cluster.kill_nodes([SITE])
time.sleep(2)
if not get_option('witnesses', 0):
    cluster.disks.erase_data([] if IS_CONTROL else [SITE])
    cluster.start_nodes([SITE])
elif not IS_CONTROL:
    cluster.stop_nodes()
    cluster.start_nodes(cluster.list_others([SITE]))
cluster.wait_for_output(ORDER_KW)
time.sleep(20)
print(grid.format_state())
report_result(grid.sum_off_kw() != ORDER_KW, f'expected {ORDER_KW} kW off, got {grid.sum_off_kw()} kW')
