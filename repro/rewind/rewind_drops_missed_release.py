#!/usr/bin/python3
"""N1040: under clocks that are 1 h ahead, a site sheds 8 MW and fails with its gateway. The order is released, a crew closes the breaker,
and a second order of 8 MW follows. The cluster is rewound. The controller returns without its gateway, and the order rises to 16 MW.

Expected (docs/feeders.md): the feeder of the first event is stranded, so 16 MW are off. --control has full restarts with correct clocks.
--crew=0 leaves the breaker open, and returns the gateway too.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import poll_until, wait_until

FEEDER_KW, SITE, HAS_CREW = 8000, 6, get_option('crew', 1)
feeder = Feeder(SITE, FEEDER_KW, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, FEEDER_KW, 2) for site in range(5)])
cluster = grid.cluster


def sum_replacement_kw() -> int:
    return sum(other.load_kw for other in grid.list_open_feeders() if other is not feeder)


grid.start_cluster()
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 3600)
cluster.wait_for_output(0)
time.sleep(2)
grid.send_order(FEEDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == FEEDER_KW)
time.sleep(2)
grid.silent_sites.add(SITE)
cluster.kill_nodes([SITE])
time.sleep(2)
grid.send_release()
cluster.wait_for_output(0)
if HAS_CREW:
    feeder.set_position(False)
time.sleep(2)
grid.send_order(FEEDER_KW)
wait_until(lambda: sum_replacement_kw() == FEEDER_KW)
time.sleep(2)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.rewind_directories()
cluster.start_nodes(cluster.list_others([SITE]))
cluster.wait_for_output(FEEDER_KW)
time.sleep(3)
if not HAS_CREW:
    grid.silent_sites.clear()
cluster.start_nodes([SITE])
cluster.wait_for_output(FEEDER_KW)
time.sleep(5)
grid.send_order(2 * FEEDER_KW)
poll_until(lambda: sum_replacement_kw() >= 2 * FEEDER_KW, 20)
report_result(sum_replacement_kw() != 2 * FEEDER_KW, f'expected {2 * FEEDER_KW} kW off at the other sites, got {grid.format_state()}')
