#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""N1011: a site with an open feeder crashes, and the cluster is upgraded by the steps of CHANGELOG.md.
Expected: after a release, that feeder is stranded. --control runs BINARY before the full stop too."""
import time

from harness.grid import Feeder, Grid
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import poll_until, wait_until

SITE = 6
feeders = [Feeder(SITE, 5000, 1), Feeder(5, 5000, 1)] + [Feeder(site, 5000, 2 + site) for site in range(5)]
grid = Grid(8, 1, feeders, ['--breaker-timeout', '2s', '--zones', 8], binary=BINARY if IS_CONTROL else OLD_BINARY)
cluster = grid.cluster
grid.start_cluster()
grid.send_order(9000)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 10000 and feeders[0].is_open, 30)
cluster.kill_nodes([SITE])
time.sleep(3)
cluster.stop_nodes([i for i in cluster.committee if i != SITE])
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.list_others([SITE]))
cluster.wait_for_output(9000)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 10000, 30)
grid.send_release()
wait_until(lambda: grid.list_open_feeders() == feeders[:1] and grid.get_fleet()['shed_kw'] == 0, 30)
time.sleep(3)
report_result(not poll_until(lambda: grid.get_fleet()['stranded_kw'] == 5000, 10), f'expected stranded_kw=5000, got {grid.format_state()}')
