#!/usr/bin/python3
"""A site's gateway fails while one of its feeders is open. Rotation commands that feeder to close, and an operator inhibits the site.

Expected: the feeders of the other sites go on taking turns, so none stays open for two rotation periods. --control omits the inhibit.
"""
import time

from harness.grid import Feeder, Grid
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, PERIOD_S = 20000, 16
grid = Grid(5, 1, [Feeder(site, 5000) for site in range(5) for _ in range(2)], ['--rotation-period', f'{PERIOD_S}s'])
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] >= ORDER_KW)
time.sleep(1)
site = next(feeder.site for feeder in grid.list_open_feeders() if feeder.site != 0 and feeder.command == 'open')
grid.silent_sites.add(site)
time.sleep(0.2)
points = [feeder.point for feeder in grid.list_site_feeders(site) if feeder.is_open]
wait_until(lambda: any(grid.cluster.http.get_json(site, '/v1/feeders')['feeders'][point]['command'] == 'close' for point in points), 30)
if not IS_CONTROL:
    require_success(grid.cluster.http.send_request(site, 'PUT', '/v1/inhibit'))
longest_s, end_s = 0.0, time.time() + 75
while time.time() < end_s:
    outages_s = [time.time() - feeder.position_changes[-1][0] for feeder in grid.list_open_feeders() if feeder.site != site]
    longest_s = max([longest_s, *outages_s])
    time.sleep(0.5)
print(grid.format_state(), f'unconfirmed_kw={grid.get_fleet()["unconfirmed_kw"]}')
report_result(longest_s > 2 * PERIOD_S, f'expected outages of at most {2 * PERIOD_S} s at the working sites, got {longest_s:.0f} s')
