#!/usr/bin/python3
"""A crew inhibits a feeder. An operator applies a table that lacks its row, and then applies the previous table again, with
the same name and point. Nobody clears the inhibit. The operator then orders 7 MW.

Expected: the first change is refused, or the feeder is still inhibited, so its breaker stays closed.
--control makes the feeder exempt in the first change, instead of removing it.
"""
import dataclasses
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

other_feeders, feeder = [Feeder(site, 8000, 2) for site in range(5)], Feeder(4, 8000, 1)
grid = Grid(5, 1, [*other_feeders, feeder])
grid.start_cluster()
grid.set_inhibit(feeder)
for feeders in (other_feeders + ([dataclasses.replace(feeder, priority='exempt')] if IS_CONTROL else []), grid.feeders):
    table_path = grid.cluster.write_file('feeders.csv', format_feeder_table(feeders))
    print(grid.cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', table_path, check=False).text)
    time.sleep(2)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(3)
print(grid.format_state())
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
