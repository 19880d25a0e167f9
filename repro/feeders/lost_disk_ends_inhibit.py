#!/usr/bin/python3
"""A crew inhibits the first feeder of the merit order, and gets status 200. The site's disk is replaced, or with
--backup=1 restored from a backup that precedes the inhibit. The operator then orders 7 MW.

Expected: the inhibited breaker stays closed, and another one opens. --control keeps the disk.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import wait_until

feeder = Feeder(6, 8000, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(5)])
cluster = grid.cluster
grid.start_cluster()
cluster.stop_nodes([feeder.site])
cluster.disks.back_up_data([feeder.site])
cluster.start_nodes([feeder.site])
cluster.wait_for_output(0)
grid.set_inhibit(feeder)
time.sleep(2)
cluster.kill_nodes([feeder.site])
if not IS_CONTROL:
    (cluster.disks.restore_data if get_option('backup', 0) else cluster.disks.erase_data)([feeder.site])
cluster.start_nodes([feeder.site])
cluster.wait_for_output(0)
time.sleep(4)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(3)
print(grid.format_state())
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
