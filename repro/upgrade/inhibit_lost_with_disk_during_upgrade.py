#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""A site with an inhibited feeder is in maintenance and switched off during the upgrade. It returns with a new disk, and is
put back into service. 4,000 kW are ordered.

Expected (CHANGELOG.md: the upgrade keeps inhibits, and they survive a new disk): the feeder gets no `open`.
Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

SITE = 4
inhibited = Feeder(SITE, 4000, 1)
grid = Grid(5, 1, [inhibited] + [Feeder(site, 4000, 2) for site in range(SITE)], binary=BINARY if IS_CONTROL else OLD_BINARY)
cluster = grid.cluster
grid.start_cluster()
grid.set_inhibit(inhibited)
cluster.cli.run_with_address(SITE, 'maintenance', 'on')
cluster.stop_nodes([SITE])
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(range(SITE))
cluster.wait_for_output(0)

cluster.disks.erase_data([SITE])
cluster.start_nodes([SITE])
time.sleep(5)
cluster.cli.run_with_address(SITE, 'maintenance', 'off')
cluster.wait_for_output(0)
grid.send_order(4000)
time.sleep(5)
report_result(inhibited.is_open, f'expected a closed inhibited feeder, got is_open={inhibited.is_open} '
              f'host_problems={cluster.http.get_status(SITE)["host"]["problems"]}')
