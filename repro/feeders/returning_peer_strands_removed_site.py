#!/usr/bin/python3
"""A peer stops during an event. The event ends, and all breakers close. The site that has shed is then removed,
and the peer returns.

Expected: no load is stranded. With --control, the peer stops only after the event.
"""
import re
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE, PEER = 8000, 7, 3
grid = Grid(8, 1, [Feeder(SITE, ORDER_KW, 1)] + [Feeder(site, ORDER_KW, 2) for site in range(SITE)], ['--breaker-timeout', '3s'])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
time.sleep(4)
cluster.stop_nodes([] if IS_CONTROL else [PEER])
time.sleep(2)
grid.send_release()
wait_until(lambda: not grid.list_open_feeders())
time.sleep(3)
cluster.stop_nodes([SITE, PEER] if IS_CONTROL else [SITE])
time.sleep(1)
cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*\bid: {SITE},.*|  {SITE};.*)\n', '', text))
cluster.http.wait_for_stage(0, 'stable')
cluster.start_nodes([PEER])
time.sleep(20)
report_result(grid.get_fleet()['stranded_kw'], f'expected stranded_kw=0, got {grid.format_state()}')
