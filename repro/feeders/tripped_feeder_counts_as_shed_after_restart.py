#!/usr/bin/python3
"""Protection trips a feeder. Its site is killed between the decision and the action of an order that selects its other feeder, and restarts.
The order then rises from 5 to 15 MW, which selects the tripped feeder. Expected (N1010): that is skipped, so 15 MW are off for a command.
--control omits the restart."""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread

SITE, FIRST_KW, SECOND_KW, TIMEOUT_S = 6, 5000, 15000, 28
tripped = Feeder(SITE, 5000, 3)
grid = Grid(8, 1, [Feeder(SITE, 5000, 1), tripped, Feeder(5, 5000, 2)] + [Feeder(site, 5000, 4 + site) for site in range(5)], ['--breaker-timeout', '2s'])
grid.start_cluster()
time.sleep(5)
tripped.set_position(True)
time.sleep(2)
start_thread(grid.send_order, FIRST_KW)
grid.wait_for_decided_output(FIRST_KW, SITE)
if not IS_CONTROL:
    grid.cluster.kill_nodes([SITE])
    time.sleep(3)
    grid.cluster.start_nodes([SITE])
grid.cluster.wait_for_output(FIRST_KW)
time.sleep(8)
grid.send_order(SECOND_KW)
time.sleep(TIMEOUT_S)
report_result(grid.sum_off_kw() < SECOND_KW, f'expected at least {SECOND_KW} kW off, got {grid.format_state()}')
