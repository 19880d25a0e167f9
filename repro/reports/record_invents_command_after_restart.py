#!/usr/bin/python3
"""A crew inhibits a shed feeder, and the event ends. The site's controller restarts. The crew closes the breaker, and
opens it again 15 s later for its work. The feeder has no command from the inhibit on.

Expected: `record` shows nothing for this feeder after it has closed. --control omits the restart.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

grid = Grid(5, 1, [Feeder(site, 8000) for site in range(1, 5)])
grid.start_cluster()
grid.send_order(7000)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 8000)
feeder, = grid.list_open_feeders()
grid.set_inhibit(feeder)
grid.send_release()
if not IS_CONTROL:
    grid.cluster.stop_nodes([feeder.site])
    grid.cluster.start_nodes([feeder.site])
grid.cluster.wait_for_output(0)
time.sleep(2)
feeder.set_position(is_open=False)
time.sleep(2)
first_slot = get_slot()
time.sleep(13)
feeder.set_position(is_open=True)
time.sleep(10)
assert feeder.command == 'none', f'command={feeder.command}, expected none'
row = grid.read_feeder_report(first_slot).get(feeder.name)
report_result(row, f'expected no row for a range without an output or a command, got {row}')
