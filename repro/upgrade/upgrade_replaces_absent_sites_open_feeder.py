#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""A site with an open feeder is switched off in maintenance, and the cluster is upgraded by the steps of CHANGELOG.md.
Expected: no further breaker opens. --control runs BINARY before the full stop too."""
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
cluster.cli.run_with_address(SITE, 'maintenance', 'on')
cluster.stop_nodes([SITE])
time.sleep(3)
off_before_kw = grid.sum_off_kw()
cluster.stop_nodes(cluster.committee)
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.list_others([SITE]))
cluster.wait_for_output(9000)
report_result(poll_until(lambda: grid.sum_off_kw() > off_before_kw, 20), f'expected off_kw={off_before_kw}, got {grid.format_state()}')
