#!/usr/bin/python3
"""Two sites with unequal loads are dead during a steady order. The others restart, first together and then in turn, and one of the two returns.

Expected: no breaker moves, and the fleet view has the true off load as shed, and none as stranded. --control omits the restarts.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result

SIZE = 11
# The load of a site does not follow from its nominal load. The order is the load of priority 1.
feeders = [Feeder(site, 5000, priority, 3500 + 250 * site) for site in range(SIZE) for priority in (1, 2)]
ORDER_KW = sum(feeder.load_kw for feeder in feeders if feeder.priority == 1) - 1000
grid = Grid(SIZE, 2, feeders, ['--zones', SIZE])
cluster = grid.cluster
grid.start_cluster(awaits_survey=True)
grid.send_order(ORDER_KW)
time.sleep(4)
expected_kw = grid.sum_off_kw()
dead_ids = cluster.list_others(cluster.committee)[-2:]
running_ids = cluster.list_others(dead_ids)


def check_totals(step: str) -> None:
    cluster.wait_for_output(ORDER_KW)
    time.sleep(3)
    fleet = grid.get_fleet(running_ids[0])
    if (grid.sum_off_kw(), fleet['shed_kw'], fleet['stranded_kw']) != (expected_kw, expected_kw, 0):
        report_result(True, f'expected {expected_kw} kW off and shed after {step}, got {grid.format_state(running_ids[0])}')


cluster.kill_nodes(dead_ids[:1])
check_totals('the first failure')
restarted_ids = [] if IS_CONTROL else running_ids
cluster.kill_nodes(restarted_ids + dead_ids[1:])
cluster.start_nodes(restarted_ids)
check_totals('the full restart')
for site in restarted_ids[:5]:
    cluster.stop_nodes([site])
    cluster.start_nodes([site])
    cluster.wait_for_output(ORDER_KW, [site])
check_totals('the rolling restart')
cluster.start_nodes(dead_ids[1:])
check_totals('the return')
report_result(False, f'off_kw={expected_kw}, as expected')
