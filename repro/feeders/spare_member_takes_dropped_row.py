#!/usr/bin/python3
"""A crew inhibits a feeder. A table drops its row, and then its site is removed. A later table gives the feeder to a member without feeders.
The operator orders 7 MW.

Expected, as for a member with feeders: the breaker stays closed. With --control, the member has a feeder of its own from the start.
"""
import re
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread, wait_until

OLD_ID, NEW_ID = 7, 6
feeder = Feeder(OLD_ID, 8000, 1)
grid = Grid(8, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(OLD_ID if IS_CONTROL else NEW_ID)])
cluster = grid.cluster


def apply_table() -> None:
    path = cluster.write_file('table.csv', format_feeder_table(grid.feeders))
    cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', path, '--base-epoch', cluster.http.get_status(0)['epoch'])
    cluster.http.wait_for_stage(0, 'stable')


grid.sites_without_modbus.add(NEW_ID)
grid.start_cluster()
grid.set_inhibit(feeder)
grid.silent_sites.add(OLD_ID)
grid.feeders.remove(feeder)
apply_table()
cluster.kill_nodes([OLD_ID])
cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^.*\bid: {OLD_ID},.*\n', '', text))
cluster.http.wait_for_stage(0, 'stable')
feeder.site, feeder.point = NEW_ID, len(grid.list_site_feeders(NEW_ID))
grid.feeders.append(feeder)
apply_table()
start_thread(grid.run_gateway, NEW_ID)
time.sleep(6)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
