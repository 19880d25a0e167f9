#!/usr/bin/python3
"""During an order of 7 MW, a crew puts the site of the only shed feeder into maintenance, inhibits the feeder, and closes
it locally. The controller runs, keeps its link, and accepts the gateway's report that the breaker is closed.

Expected: another feeder opens, and the fleet view's shed_kw is at most what is off. --control omits the maintenance.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

ORDER_KW = 7000
grid = Grid(7, 1, [Feeder(site, 8000) for site in range(1, 7) for _ in range(2)])
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 8000)
feeder, = grid.list_open_feeders()
time.sleep(2)
if not IS_CONTROL:
    grid.cluster.cli.run_with_address(feeder.site, 'maintenance', 'on')
grid.set_inhibit(feeder)
time.sleep(2)
feeder.set_position(is_open=False)
wait_until(lambda: grid.cluster.http.get_json(feeder.site, '/v1/feeders')['feeders'][feeder.point]['breaker'] == 'closed')
is_replaced = poll_until(lambda: grid.sum_off_kw() >= ORDER_KW, 35)
print(grid.format_state())
off_kw, shed_kw = grid.sum_off_kw(), grid.get_fleet()['shed_kw']
report_result(not is_replaced or shed_kw > off_kw,
              f'expected at least {ORDER_KW} kW off, and shed_kw at most that, got off_kw={off_kw} shed_kw={shed_kw}')
