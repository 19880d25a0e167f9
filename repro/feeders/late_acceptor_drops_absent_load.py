#!/usr/bin/python3
"""A site with 10,000 kW off is dead during a steady order. All others restart, and one acceptor starts 3 s after them.

Each acceptor is the late one in turn, because the result depends on which is the keeper.
Expected: exactly the order stays off. --control restarts only that acceptor.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result

SIZE, ORDER_KW = 11, 110000
grid = Grid(SIZE, 2, [Feeder(site, 5000, priority) for site in range(SIZE) for priority in (1, 2, 3)], ['--zones', SIZE])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
time.sleep(4)
cluster.kill_nodes([cluster.list_others(cluster.committee)[-1]])
time.sleep(3)
for late_id in cluster.committee[::-1] * 2:
    cluster.kill_nodes([late_id])
    restarted_ids = [] if IS_CONTROL else list(cluster.processes)
    cluster.kill_nodes(restarted_ids)
    cluster.start_nodes(restarted_ids)
    cluster.wait_for_output(ORDER_KW)
    time.sleep(2)
    cluster.start_nodes([late_id])
    cluster.wait_for_output(ORDER_KW)
    time.sleep(2)
    if grid.sum_off_kw() != ORDER_KW:
        report_result(True, f'expected off_kw={ORDER_KW}; after the start of late_id={late_id}, got off_kw={grid.sum_off_kw()}')
report_result(False, f'off_kw={ORDER_KW}, as expected')
