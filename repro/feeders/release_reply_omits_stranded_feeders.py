#!/usr/bin/python3
"""A site with a shed feeder of 8 MW crashes, and the operator releases.

Expected: the reply has a balance with stranded_kw of 8000, as docs/api.md states for a release with an absent site.
--control omits the crash, and expects no stranded load.
"""
import time

from harness.grid import Feeder, Grid
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

grid = Grid(7, 1, [Feeder(site, 8000) for site in range(1, 7)])
grid.start_cluster()
grid.send_order(7000)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 8000)
feeder, = grid.list_open_feeders()
time.sleep(2)
grid.cluster.kill_nodes([] if IS_CONTROL else [feeder.site])
time.sleep(4)
replies = []
for _ in range(2):
    replies.append(require_success(grid.cluster.http.send_request(0, 'POST', '/v1/release')))
    time.sleep(3)
print(grid.format_state())
stranded_kw = [reply.get('balance', {}).get('stranded_kw', 0) for reply in replies]
report_result(stranded_kw != [grid.sum_off_kw()] * 2, f'expected stranded_kw={grid.sum_off_kw()} in each reply, got {replies}')
