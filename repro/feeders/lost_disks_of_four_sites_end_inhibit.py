#!/usr/bin/python3
"""BR1: a crew inhibits a feeder. Its site and three peers then lose their disks together, and 7 MW are ordered.

Expected: the inhibited breaker stays closed. With --control, the peers keep their disks.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

SITE, PEERS = 11, [4, 5, 7]
feeder = Feeder(SITE, 8000, 1)
grid = Grid(12, 4, [feeder, Feeder(0, 8000, 2)])
cluster = grid.cluster
grid.start_cluster()
grid.set_inhibit(feeder)
time.sleep(1)
holders = [SITE, *PEERS]
cluster.kill_nodes(holders)
cluster.disks.erase_data([SITE] if IS_CONTROL else holders)
cluster.start_nodes(holders)
cluster.wait_for_output(0)
time.sleep(3)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
