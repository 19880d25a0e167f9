#!/usr/bin/python3
"""All gateways poll every 3 s, with the default breaker timeout of 1 s. An order of 8,000 kW is released directly after a poll,
and repeated before the next one, so no gateway reads the `close`.

Expected: one feeder is off 45 s later. --control sets the breaker timeout to 4 s, as docs/feeders.md advises.
"""
import time

from harness.grid import Feeder, Grid, read_commands
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread

ORDER_KW, POLL_PERIOD_S, SITE_COUNT = 8000, 3, 5
feeders = [Feeder(site, ORDER_KW, 1) for site in range(SITE_COUNT)]
grid = Grid(SITE_COUNT, 1, feeders, ['--breaker-timeout', '4s'] if IS_CONTROL else [])
cluster = grid.cluster
grid.sites_without_modbus.update(cluster.ids)


def sleep_until_phase(phase_s: float) -> None:
    time.sleep((phase_s - time.time()) % POLL_PERIOD_S)


def run_gateway(feeder: Feeder) -> None:
    with cluster.modbus.open_connection(feeder.site) as connection:
        while True:
            sleep_until_phase(0)
            feeder.command, = read_commands(connection, 1)
            if feeder.command != 'none':
                feeder.set_position(feeder.command == 'open', is_by_command=True)
            reading = {'measured_kw': 0 if feeder.is_open else ORDER_KW, 'breaker': 'open' if feeder.is_open else 'closed'}
            cluster.http.send_request(feeder.site, 'PUT', f'/v1/feeders/{feeder.name}', reading)


grid.start_cluster()
for feeder in feeders:
    start_thread(run_gateway, feeder)
time.sleep(POLL_PERIOD_S)
for index in range(2):
    if index:
        sleep_until_phase(0.05)
        grid.send_release()
    sleep_until_phase(2.05)
    grid.send_order(ORDER_KW)
    time.sleep(POLL_PERIOD_S)
    print(grid.format_state())
time.sleep(42)
report_result(grid.sum_off_kw() != ORDER_KW, f'expected off_kw={ORDER_KW}, got {grid.format_state()}')
