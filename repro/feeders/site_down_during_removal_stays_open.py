#!/usr/bin/python3
# Expected failure: BR14
"""A site with an open feeder is down while it is removed. It starts again, and a release follows.

Expected: the site closes the breaker. --control keeps it running.
"""
import re
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

SIZE, FEEDER_KW, REMOVED_ID = 7, 1000, 6
grid = Grid(SIZE, 1, [Feeder(site, FEEDER_KW) for site in range(SIZE)])
grid.start_cluster()
grid.send_order(SIZE * FEEDER_KW)
wait_until(lambda: grid.sum_off_kw() == SIZE * FEEDER_KW)
time.sleep(2)
stopped_ids = [] if IS_CONTROL else [REMOVED_ID]
grid.cluster.kill_nodes(stopped_ids)
time.sleep(2)
grid.cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*{{id: {REMOVED_ID},| *{REMOVED_ID};).*\n', '', text))
grid.cluster.start_nodes(stopped_ids)
time.sleep(5)
grid.send_release()
is_closed = poll_until(lambda: grid.sum_off_kw() == 0, 10)
report_result(not is_closed, f'expected off_kw=0, got {grid.format_state()}')
