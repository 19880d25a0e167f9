#!/usr/bin/python3
"""A site sheds two feeders. Its gateway fails, and the event ends. The site loses its disk. A second event selects those
feeders, and then the gateway returns and reports them open.

Expected: the open feeders count as shed or as stranded. --control keeps the disk.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result

ORDER_KW, SITE = 16_000, 6
grid = Grid(7, 1, [Feeder(SITE, 8000, 1) for _ in range(2)] + [Feeder(site, 8000, 2) for site in range(5)], ['--breaker-timeout', '2s'])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
time.sleep(4)
grid.silent_sites.add(SITE)
grid.send_release()
time.sleep(4)
cluster.kill_nodes([SITE])
time.sleep(2)
cluster.disks.erase_data([] if IS_CONTROL else [SITE])
cluster.start_nodes([SITE])
time.sleep(4)
print(grid.format_state())
grid.send_order(ORDER_KW)
time.sleep(8)
grid.silent_sites.clear()
time.sleep(5)
fleet = grid.get_fleet()
report_result(fleet['shed_kw'] + fleet['stranded_kw'] != grid.sum_off_kw(), f'expected shed_kw + stranded_kw = off_kw, got {grid.format_state()}')
