#!/usr/bin/python3
"""At 0 kW, an operator removes a site with four feeders of priority 1, and then tests and gives an order that needs one feeder.

Expected: the test order and the fleet view count 1 selected feeder of 7. --control deletes the site's rows first.
"""
import re

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

kept = [Feeder(site, 8000, 2) for site in range(7)]
grid = Grid(8, 1, kept + [Feeder(7, 8000, 1) for _ in range(4)], ['--breaker-timeout', '3s'])
cluster = grid.cluster
grid.start_cluster()
if IS_CONTROL:
    cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('feeders.csv', format_feeder_table(kept)))
    cluster.http.wait_for_stage(0, 'stable')
cluster.cli.apply_edit(0, lambda text: re.sub(r'(?m)^(.*\bid: 7,.*|  7;.*)\n', '', text))
cluster.http.wait_for_stage(0, 'stable')
tested_count = int(re.findall(r'Feeders: (\d+)', cluster.cli.run_with_address(0, 'order', 8000, '--test').text)[0])
grid.send_order(8000)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 8000)
totals = grid.get_fleet()['feeders']
counts = (tested_count, totals['selected_count'], totals['count'])
report_result(counts != (1, 1, 7), f'(feeder_count, selected_count, count): expected (1, 1, 7), got {counts}')
