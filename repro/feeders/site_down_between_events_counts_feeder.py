#!/usr/bin/python3
"""A site sheds 8 MW, and fails together with its gateway. The order is released, and a crew closes the breaker. During the next
order the controller returns, but not its gateway, and the order then rises from 8 to 16 MW.

Expected: 16 MW are off. With --control, the controller stays down.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

FEEDER_KW, SITE = 8000, 6
feeder = Feeder(SITE, FEEDER_KW, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, FEEDER_KW, 2) for site in range(5)])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(FEEDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == FEEDER_KW)
time.sleep(2)
grid.silent_sites.add(SITE)
cluster.kill_nodes([SITE])
grid.send_release()
cluster.wait_for_output(0)
feeder.set_position(False)
time.sleep(2)
grid.send_order(FEEDER_KW)
wait_until(lambda: grid.sum_off_kw() == FEEDER_KW)
cluster.start_nodes([] if IS_CONTROL else [SITE])
cluster.wait_for_output(FEEDER_KW)
time.sleep(3)
grid.send_order(2 * FEEDER_KW)
poll_until(lambda: grid.sum_off_kw() >= 2 * FEEDER_KW, 10)
time.sleep(3)
report_result(grid.sum_off_kw() != 2 * FEEDER_KW, f'expected {2 * FEEDER_KW} kW off, got {grid.format_state()}')
