#!/usr/bin/python3
"""N845: a crew inhibits a feeder, whose site is then removed. An unrelated table follows, and a later one gives that feeder to
a member with feeders. The operator orders 7 MW.

Expected: the breaker stays closed. --control omits the unrelated table.
"""
import re
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread, wait_until

OLD_ID, NEW_ID = 7, 6
feeder = Feeder(OLD_ID, 8000, 1)
grid = Grid(8, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(OLD_ID)])
cluster = grid.cluster


def apply_table(feeders):
    cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('table.csv', format_feeder_table(feeders)),
                                 '--base-epoch', cluster.http.get_status(0)['epoch'])


grid.start_cluster()
grid.set_inhibit(feeder)
cluster.kill_nodes([OLD_ID])
grid.silent_sites.add(OLD_ID)
cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*\bid: {OLD_ID},.*|  {OLD_ID};.*)\n', '', text))
cluster.http.wait_for_stage(0, 'stable')
time.sleep(3)
if not IS_CONTROL:
    grid.feeders[1].priority = 3
    apply_table(grid.feeders[1:])
    cluster.http.wait_for_stage(0, 'stable')
feeder.site, feeder.point = NEW_ID, 1
grid.feeders.append(grid.feeders.pop(0))
apply_table(grid.feeders)
wait_until(lambda: len(cluster.http.get_json(NEW_ID, '/v1/feeders')['feeders']) == 2)
# The running gateway has only the former feeder.
start_thread(grid.run_gateway, NEW_ID)
time.sleep(6)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
