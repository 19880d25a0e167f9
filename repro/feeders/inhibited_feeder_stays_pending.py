#!/usr/bin/python3
"""An order falls. A gateway closes its feeder, and fails before it reports that. An operator inhibits the site, and the order rises again.

Expected: other feeders replace the inhibited one, so the order is covered within 20 s. --control omits the inhibit.
"""
import time

from harness.grid import Feeder, Grid
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

ORDER_KW = 25000
feeders = [Feeder(site, 5000, priority=1) for site in range(3)] + [Feeder(3, 10000, priority=2, travel_s=0.3)]
grid = Grid(5, 1, feeders + [Feeder(4, 5000, priority=3) for _ in range(4)])
feeder = feeders[3]
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
grid.send_order(5000)
wait_until(lambda: feeder.command == 'close', interval_s=0.01)
grid.silent_sites.add(feeder.site)
wait_until(lambda: not feeder.is_open)
time.sleep(5)
if not IS_CONTROL:
    require_success(grid.cluster.http.send_request(feeder.site, 'PUT', '/v1/inhibit'))
grid.send_order(ORDER_KW)
start_s = time.time()
poll_until(lambda: grid.sum_off_kw() >= ORDER_KW, 60)
delay_s = time.time() - start_s
print(grid.format_state(), f'unconfirmed_kw={grid.get_fleet()["unconfirmed_kw"]}')
report_result(delay_s > 20, f'expected {ORDER_KW} kW off within 20 s, got {grid.sum_off_kw()} kW after {delay_s:.1f} s')
