#!/usr/bin/python3
"""An operator always applies feeders.csv. One version exempts a hospital. Then an old copy with a new load is saved under
that path and applied, and 7 MW are ordered.

Expected: the copy is refused, and the hospital stays connected. --control saves the copy under another path.
"""
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

hospital = Feeder(4, 8000, 1)
grid = Grid(5, 1, [hospital] + [Feeder(site, 8000, 2) for site in range(4)])
cluster = grid.cluster
grid.start_cluster()
hospital.priority = 'exempt'
cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('feeders.csv', format_feeder_table(grid.feeders)))
cluster.http.wait_for_stage(0, 'stable')
hospital.priority, grid.feeders[1].nominal_kw = 1, 8100
path = cluster.write_file('copy.csv' if IS_CONTROL else 'feeders.csv', format_feeder_table(grid.feeders))
result = cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', path, check=False)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(hospital.opening_count, f'expected no opening of the hospital, got opening_count={hospital.opening_count} exit_status={result.exit_status}')
