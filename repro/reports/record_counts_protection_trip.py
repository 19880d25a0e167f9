#!/usr/bin/python3
"""A feeder is shed for 3 s, and closes after the release. Protection trips it 3 s later, as on a cold load pickup.

Expected: `record` gives one outage of about 3 s, and the feeder is not still off, because openings by protection are not
recorded. --control omits the trip.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

grid = Grid(5, 1, [Feeder(site, 8000) for site in range(5)])
grid.start_cluster()
first_slot = get_slot()
grid.send_order(7000)
wait_until(grid.list_open_feeders)
feeder, = grid.list_open_feeders()
time.sleep(3)
grid.send_release()
wait_until(lambda: not feeder.is_open)
(opened_at_s, _), (closed_at_s, _) = feeder.position_changes
time.sleep(3)
if not IS_CONTROL:
    feeder.set_position(is_open=True)
time.sleep(20)
row, expected_off_s = grid.read_feeder_report(first_slot)[feeder.name], closed_at_s - opened_at_s
print(grid.format_state())
report_result(row['outages'] != 1 or row['still_off'] or row['off_s'] > expected_off_s + 1,
              f'expected outages=1 still_off=False off_s={expected_off_s:.1f}, got {row}')
