#!/usr/bin/python3
"""An order needs 6 of 10 feeders of one priority, with rotation. Two sites with 4 of them are inhibited for the first 20 s.

Expected: afterwards all 10 take turns, so none stays open for 3 further rotation periods. --control inhibits only one site.
"""
import time

from harness.grid import Feeder, Grid
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result

ORDER_KW, PERIOD_S = 30000, 16
inhibited_sites = [3] if IS_CONTROL else [3, 4]
grid = Grid(5, 1, [Feeder(site, 5000) for site in range(5) for _ in range(2)], ['--rotation-period', f'{PERIOD_S}s'])
grid.start_cluster()
for site in inhibited_sites:
    require_success(grid.cluster.http.send_request(site, 'PUT', '/v1/inhibit'))
grid.send_order(ORDER_KW)
time.sleep(20)
for site in inhibited_sites:
    require_success(grid.cluster.http.send_request(site, 'DELETE', '/v1/inhibit'))
start_s = time.time()
time.sleep(3 * PERIOD_S)
unmoved = [feeder.name for feeder in grid.list_open_feeders() if feeder.position_changes[-1][0] < start_s]
report_result(unmoved, f'expected every open feeder to close within {3 * PERIOD_S} s, got unmoved={unmoved} {grid.format_state()}')
