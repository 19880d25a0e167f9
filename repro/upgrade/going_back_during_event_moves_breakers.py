#!/usr/bin/python3
# Expected failure: SP11
# Upgrades from: 55b1d67d
"""An event has opened a feeder in place of three whose inhibits have ended since. The operator follows "Going back" of CHANGELOG.md, except for its rule to wait for
the end of the event. Expected: no breaker moves, and a release closes all.

Usage: BINARY OLD_BINARY [--control]. The control restarts the same cluster after the full stop.
"""
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.scenarios.going_back import connect_equipment, start_earlier_cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

ORDER_KW, INIT_FLAGS = 8000, ['--breaker-timeout', '30s']
grid = Grid(7, 1, [Feeder(site, ORDER_KW, 7 - site) for site in range(7)], INIT_FLAGS)
grid.start_cluster()
shed_feeder, inhibited_feeders = grid.feeders[3], grid.feeders[4:]
for inhibited in inhibited_feeders:
    grid.set_inhibit(inhibited)
grid.send_order(ORDER_KW)
wait_until(lambda: shed_feeder.is_open and grid.get_fleet()['shed_kw'] == ORDER_KW)
for inhibited in inhibited_feeders:
    grid.set_inhibit(inhibited, is_on=False)
time.sleep(3)
assert grid.list_open_feeders() == [shed_feeder], f'expected only {shed_feeder.name} open, got {grid.format_state()}'
counts_before = [len(feeder.position_changes) for feeder in grid.feeders]
if IS_CONTROL:
    grid.cluster.stop_nodes()
    grid.cluster.start_nodes(grid.cluster.ids)
    grid.cluster.wait_for_output(ORDER_KW)
else:
    table_path = grid.cluster.write_file('feeders.csv', format_feeder_table(grid.feeders))
    grid.cluster = start_earlier_cluster(grid.cluster, ['--feeders', table_path, *INIT_FLAGS])
    connect_equipment(grid.cluster, grid.cluster.ids)
time.sleep(5)
moved_names = [feeder.name for feeder, count in zip(grid.feeders, counts_before) if len(feeder.position_changes) > count]
off_kw = grid.sum_off_kw()
grid.send_release()
poll_until(lambda: not grid.list_open_feeders(), 15)
open_names = [feeder.name for feeder in grid.list_open_feeders()]
report_result(moved_names or open_names, f'expected no moved breaker, and no open one after the release, got moved={moved_names} {off_kw=} open={open_names}')
