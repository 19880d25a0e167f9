#!/usr/bin/python3
"""An inhibited feeder gets a new name, and an operator then ends its inhibit, so that the site shows none. Later the site
gets a new disk, and the operator orders 7 MW.

Expected: the site's feeder, which is the only one of priority 1, opens. --control omits the new name.
"""
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

SITE = 6
feeder = Feeder(SITE, 8000, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(5)], ['--breaker-timeout', '3s'])
cluster, name = grid.cluster, feeder.name if IS_CONTROL else 'renamed'
grid.start_cluster()
grid.set_inhibit(feeder)
if not IS_CONTROL:
    path = cluster.write_file('feeders.csv', format_feeder_table(grid.feeders).replace(feeder.name, name))
    cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', path)
    cluster.http.wait_for_stage(SITE, 'stable')
    time.sleep(1)
cluster.cli.run_with_address(SITE, 'inhibit', 'off', '--feeder', name)
time.sleep(2)
cluster.kill_nodes([SITE])
cluster.disks.erase_data([SITE])
cluster.start_nodes([SITE])
cluster.wait_for_output(0)
time.sleep(4)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
is_inhibited = cluster.http.get_json(SITE, '/v1/feeders')['inhibited']
report_result(not feeder.is_open, f'expected an open breaker, got is_open={feeder.is_open} site is_inhibited={is_inhibited}')
