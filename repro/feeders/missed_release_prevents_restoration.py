#!/usr/bin/python3
"""A site is down at the end of an event, and returns in the next one. It sheds 16 MW there, and then loses its disk.

Expected: they count in shed_kw before and after the loss, and no load is stranded. With --control, it returns between the events.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 56_000, 6
feeders = [Feeder(SITE, 8000, 1) for _ in range(2)]
grid = Grid(7, 1, feeders + [Feeder(site, 8000, 2) for site in range(5)], ['--breaker-timeout', '2s'])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(16_000)
time.sleep(4)
cluster.kill_nodes([SITE])
time.sleep(2)
grid.send_release()
time.sleep(2)
for feeder in feeders:
    feeder.set_position(False)
cluster.start_nodes([SITE] if IS_CONTROL else [])
time.sleep(4)
grid.send_order(40_000)
time.sleep(3)
cluster.start_nodes([] if IS_CONTROL else [SITE])
time.sleep(4)
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW, 30)
time.sleep(2)
cluster.kill_nodes([SITE])
time.sleep(2)
cluster.disks.erase_data([SITE])
cluster.start_nodes([SITE])
time.sleep(8)
fleet = grid.get_fleet()
report_result((grid.sum_off_kw(), fleet['shed_kw'], fleet['stranded_kw']) != (ORDER_KW, ORDER_KW, 0),
              f'expected {ORDER_KW} kW off and shed, and stranded_kw=0, got {grid.format_state()}')
