#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""N1063: each site has an open feeder. The cluster is upgraded, and its controllers start 4 s apart, the committee first.

Expected: no further breaker opens. --control starts the other controllers first, and then the whole committee at once.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import poll_until, wait_until

SIZE, ORDER_KW = 7, 7000
grid = Grid(SIZE, 1, [Feeder(site, 1000, priority) for site in range(SIZE) for priority in (1, 2)],
            ['--zones', SIZE, '--breaker-timeout', '2s'], binary=OLD_BINARY)
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW == grid.sum_off_kw(), 30)
cluster.stop_nodes(cluster.committee)
cluster.stop_nodes()
cluster.binary = BINARY
others = [[i] for i in cluster.list_others(cluster.committee)]
*first_groups, last_group = [*others, cluster.committee] if IS_CONTROL else [[i] for i in cluster.committee] + others
for group in first_groups:
    cluster.start_nodes(group)
    time.sleep(4)
poll_until(lambda: grid.sum_off_kw() > ORDER_KW, 20)
cluster.start_nodes(last_group)
cluster.wait_for_output(ORDER_KW)
time.sleep(5)
opening_count = sum(feeder.opening_count for feeder in grid.feeders)
report_result(opening_count > SIZE, f'expected opening_count={SIZE}, got {opening_count}; {grid.format_state()}')
