#!/usr/bin/python3
"""A feeder has a meter, but no position contacts. Its controller restarts, and an order opens the feeder before the
gateway's next cyclic report. The order is released, the breaker closes, and the gateway reports the full load.

Expected: no load is stranded after the event. With --control, the cyclic report precedes the order.
"""
import time

from harness.grid import Feeder, Grid, read_commands
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

ORDER_KW, SITE = 8000, 6
feeder = Feeder(SITE, ORDER_KW, 1, reports_position=False)
grid = Grid(7, 1, [feeder] + [Feeder(site, ORDER_KW, 2) for site in range(5)])
cluster = grid.cluster
grid.sites_without_modbus.add(SITE)
grid.start_cluster()


def send_reading() -> None:
    cluster.http.send_request(SITE, 'PUT', f'/v1/feeders/{feeder.name}', {'measured_kw': 0 if feeder.is_open else ORDER_KW})


def wait_for_command(command: str) -> None:
    with cluster.modbus.open_connection(SITE) as connection:
        wait_until(lambda: read_commands(connection, 1) == [command])
    feeder.set_position(command == 'open', is_by_command=True)
    send_reading()


send_reading()
cluster.stop_nodes([SITE])
cluster.start_nodes([SITE])
cluster.wait_for_output(0)
time.sleep(4)
if IS_CONTROL:
    send_reading()
grid.send_order(ORDER_KW)
wait_for_command('open')
time.sleep(4)
print(grid.format_state())
grid.send_release()
wait_for_command('close')
is_cleared = poll_until(lambda: send_reading() or time.sleep(2) or grid.get_fleet()['stranded_kw'] == 0, 45)
report_result(not is_cleared, f'expected stranded_kw=0, got {grid.format_state()}')
