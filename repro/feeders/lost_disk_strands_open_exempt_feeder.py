#!/usr/bin/python3
"""A site has an exempt feeder that is normally open. It sheds another feeder, and loses its disk. The event ends.

Expected: no load is stranded. --control keeps the disk.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result

ORDER_KW, SITE = 8000, 6
exempt = Feeder(SITE, 5000, 'exempt', is_open=True)
grid = Grid(7, 1, [Feeder(SITE, ORDER_KW, 1), exempt] + [Feeder(site, ORDER_KW, 2) for site in range(5)], ['--breaker-timeout', '3s'])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
time.sleep(4)
cluster.kill_nodes([SITE])
time.sleep(2)
cluster.disks.erase_data([] if IS_CONTROL else [SITE])
cluster.start_nodes([SITE])
time.sleep(6)
grid.send_release()
time.sleep(10)
report_result(grid.get_fleet()['stranded_kw'], f'expected stranded_kw=0, got {grid.format_state()}')
