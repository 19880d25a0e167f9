#!/usr/bin/python3
"""A crew inhibits the feeder at point 0. A wrong table omits it, and moves its neighbor to point 0, which is then inhibited too.
An operator ends the neighbor's inhibit by its name, notices the mistake, applies the first table again, and orders 7 MW.

Expected: the crew's feeder is inhibited again when its name returns. --control leaves the neighbor inhibited.
"""
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

feeder, neighbor = Feeder(4, 8000, 1), Feeder(4, 8000, 3)
grid = Grid(5, 1, [feeder, neighbor] + [Feeder(site, 8000, 2) for site in range(4)])
cluster = grid.cluster
grid.start_cluster()
grid.set_inhibit(feeder)


def apply_table(text: str) -> None:
    cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('feeders.csv', text))
    cluster.http.wait_for_stage(0, 'stable')
    time.sleep(1)


apply_table(format_feeder_table(grid.feeders[1:]).replace(',3,1\n', ',3,0\n'))
if not IS_CONTROL:
    grid.set_inhibit(neighbor, False)
apply_table(format_feeder_table(grid.feeders))
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
