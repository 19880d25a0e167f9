#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""A cluster of 16 is upgraded during an order, and three controllers that had a site's report stay down. All disks
are kept, and nothing was ever inhibited. The operator then releases the order.

Expected: that site's breaker closes. Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import poll_until, wait_until

SITE, PEERS = 2, [7, 10, 14]
feeder = Feeder(SITE, 8000, 1)
grid = Grid(16, 4, [feeder], ['--zones', 16, '--breaker-timeout', '3s'], binary=BINARY if IS_CONTROL else OLD_BINARY)
cluster = grid.cluster
grid.start_cluster()
grid.send_order(8000)
wait_until(lambda: feeder.is_open)
time.sleep(2)
cluster.stop_nodes(cluster.committee)
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.list_others(PEERS))
cluster.wait_for_output(8000)
grid.send_release()
cluster.wait_for_output(0)
is_closed = poll_until(lambda: not feeder.is_open, 10)
report_result(not is_closed, f'expected a closed breaker at 0 kW, got is_open={feeder.is_open} command={feeder.command}')
