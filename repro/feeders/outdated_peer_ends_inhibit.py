#!/usr/bin/python3
"""One peer of a site is down when a crew inhibits a feeder. Then the site and two other peers fail, the first peer
returns, and the site returns with a new disk. At most max_faults = 4 controllers are down, and only one disk is lost.

Expected: an order does not open the inhibited breaker. --control keeps the disk.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

SIZE, SITE = 16, 2
feeder = Feeder(SITE, 8000, 1)
grid = Grid(SIZE, 4, [feeder] + [Feeder(site, 8000, 2) for site in (0, 1)], ['--zones', SIZE])
cluster = grid.cluster
outdated_peer, *other_peers = [(SITE + distance) % SIZE for distance in (SIZE // 2, SIZE // 4 + 1, SIZE - SIZE // 4)]
grid.start_cluster()
cluster.kill_nodes([outdated_peer])
time.sleep(3)
grid.set_inhibit(feeder)
time.sleep(1)
cluster.kill_nodes([SITE, *other_peers])
if not IS_CONTROL:
    cluster.disks.erase_data([SITE])
cluster.start_nodes([outdated_peer])
time.sleep(4)
cluster.start_nodes([SITE])
cluster.wait_for_output(0)
time.sleep(3)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
