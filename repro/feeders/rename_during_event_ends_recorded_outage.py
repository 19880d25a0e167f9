#!/usr/bin/python3
"""During an order, `config apply --feeders` corrects the name of a shed feeder, and keeps its point.

Expected: the change is refused, as the table changes only at 0 kW; or else `record` gives the whole outage, and shows that a
feeder is still off. --control omits the change.
"""
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

grid = Grid(5, 1, [Feeder(site, 8000) for site in range(5)])
grid.start_cluster()
first_slot = get_slot()
grid.send_order(7000)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 8000)
feeder, = grid.list_open_feeders()
if not IS_CONTROL:
    table_path = grid.cluster.write_file('feeders.csv', format_feeder_table(grid.feeders).replace(feeder.name, 'Mill Road'))
    print(grid.cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', table_path, check=False).text)
time.sleep(20)
assert len(feeder.position_changes) == 1, f'position_changes={feeder.position_changes}, expected one opening'
expected_off_s = time.time() - feeder.position_changes[0][0]
rows = grid.read_feeder_report(first_slot).values()
off_s, is_still_off = sum(row['off_s'] for row in rows), any(row['still_off'] for row in rows)
report_result(off_s < expected_off_s - 2 or not is_still_off,
              f'expected off_s={expected_off_s:.1f} still_off=True, got off_s={off_s:.1f} still_off={is_still_off}')
