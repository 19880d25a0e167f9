#!/usr/bin/python3
"""A gateway is down from before a release into the next order. Between them, an operator lists the site's feeders.

Expected: that delivers no `close`, so the feeder is off once the gateway reports it, and its replacement closes.
--control omits the listing.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 8000, 3
grid = Grid(4, 1, [Feeder(SITE, ORDER_KW, 1), Feeder(2, ORDER_KW, 2)])
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
grid.silent_sites.add(SITE)
time.sleep(1)
grid.send_release()
time.sleep(3)
if not IS_CONTROL:
    grid.cluster.cli.run_with_address(SITE, 'feeders')
    grid.cluster.http.get_json(SITE, '/v1/feeders')
grid.send_order(ORDER_KW)
wait_until(lambda: grid.sum_off_kw() == 2 * ORDER_KW)
grid.silent_sites.clear()
end_s = time.time() + 40
while grid.sum_off_kw() != ORDER_KW and time.time() < end_s:
    time.sleep(0.5)
report_result(grid.sum_off_kw() != ORDER_KW, f'expected off_kw={ORDER_KW}, got {grid.format_state()}')
