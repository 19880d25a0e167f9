#!/usr/bin/python3
"""Priority 1 has 20 feeders of 2 MW, and one of nominal 30 MW to a solar farm, which exports and is never opened. The
order falls from 36 MW to 2 MW. A first order of 1 kW identifies the oldest rank of the window, which the solar farm gets.

Expected: feeders close until at most 6 MW are off. --control gives the solar farm a nominal load of 2 MW.
"""
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

HIGH_KW, LOW_KW, MAX_OFF_KW = 36_000, 2000, 6000
grid = Grid(5, 1, [Feeder(index % 5, 2000) for index in range(21)])
grid.start_cluster()
grid.send_order(1)
wait_until(grid.list_open_feeders)
solar_farm, = grid.list_open_feeders()
grid.send_release()
wait_until(lambda: not grid.list_open_feeders())
solar_farm.nominal_kw, solar_farm.load_kw = 2000 if IS_CONTROL else 30_000, -1500
if not IS_CONTROL:
    table_path = grid.cluster.write_file('feeders.csv', format_feeder_table(grid.feeders))
    grid.cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', table_path)
grid.wait_for_survey()

grid.send_order(HIGH_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] >= HIGH_KW)
time.sleep(2)
assert not solar_farm.is_open, 'the exporting feeder is open'
grid.send_order(LOW_KW)
is_restored = poll_until(lambda: grid.sum_off_kw() <= MAX_OFF_KW, 20)
print(grid.format_state())
report_result(not is_restored, f'expected at most {MAX_OFF_KW} kW off for an order of {LOW_KW} kW, got {grid.sum_off_kw()} kW')
