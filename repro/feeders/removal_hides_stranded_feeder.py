#!/usr/bin/python3
"""A site crashes with a shed feeder, which is stranded after the release. An operator applies a table without that feeder,
and the site then returns with its disk.

Expected: the change is refused while the feeder is stranded, or the feeder closes, or it stays in stranded_kw.
--control removes another feeder.
"""
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

feeder = Feeder(6, 8000, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(6)])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(7000)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 8000)
time.sleep(2)
cluster.kill_nodes([feeder.site])
time.sleep(2)
grid.send_release()
wait_until(lambda: grid.get_fleet()['stranded_kw'] == 8000)
table_path = cluster.write_file('feeders.csv', format_feeder_table(grid.feeders[:-1] if IS_CONTROL else grid.feeders[1:]))
print(cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', table_path, check=False).text)
cluster.start_nodes([feeder.site])
cluster.wait_for_output(0)
time.sleep(8)
print(grid.format_state())
off_kw, stranded_kw = grid.sum_off_kw(), grid.get_fleet()['stranded_kw']
report_result(off_kw > stranded_kw, f'expected at most stranded_kw={stranded_kw} off, got off_kw={off_kw}')
