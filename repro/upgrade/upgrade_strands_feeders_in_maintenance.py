#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""A site with feeders enters maintenance at 0 kW, and keeps running with its gateway. The others shed an order of 40,000 kW.
The operator upgrades as CHANGELOG.md says, and releases the order. The breakers of that site never open.

Expected: once all breakers are closed, nothing is stranded. --control runs BINARY from the start.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, wait_until

SITE, ORDER_KW = 6, 40000
feeders = [Feeder(site, 5000, priority) for site in range(7) for priority in (1, 2)]
grid = Grid(7, 1, feeders, ['--breaker-timeout', '2s'], binary=BINARY if IS_CONTROL else OLD_BINARY, clients=HTTP_OUTPUTS)
cluster = grid.cluster
grid.start_cluster()
cluster.cli.run_with_address(SITE, 'maintenance', 'on')
grid.send_order(ORDER_KW)
wait_until(lambda: grid.sum_off_kw() == ORDER_KW)
time.sleep(5)
print('before the upgrade:', grid.format_state())
cluster.stop_nodes(cluster.committee)
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.list_others(cluster.committee))
time.sleep(2)
cluster.start_nodes(cluster.committee)
cluster.wait_for_output(ORDER_KW, cluster.list_others([SITE]))
time.sleep(5)
grid.send_release()
wait_until(lambda: grid.sum_off_kw() == 0)
assert not any(feeder.position_changes for feeder in grid.list_site_feeders(SITE)), f'site={SITE} has moved a breaker'
is_cleared = poll_until(lambda: grid.get_fleet()['stranded_kw'] == 0, 30, 0.5)
state = grid.format_state()
print(cluster.cli.run_with_address(0, 'fleet', '--feeders').text)
cluster.cli.run_with_address(SITE, 'maintenance', 'off')
time.sleep(8)
print('after the maintenance:', grid.format_state())
report_result(not is_cleared, f'expected stranded_kw=0, got {state}')
