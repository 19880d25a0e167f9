#!/usr/bin/python3
"""Two orders end 1 s after their `open`. The second starts 1 s after the `close` of the first.
The gateway's link delays each report by 3 s, within the breaker timeout.
The breaker opens for both, and the second time it fails to close.

Expected (R5): the event report has two outages, and the feeder as still off. --control delays the reports by 0.1 s.
"""
import queue
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, start_thread, wait_until

ORDER_KW, SITE, DELAY_S = 8000, 2, 0.1 if IS_CONTROL else 3
feeder = Feeder(SITE, ORDER_KW, 1)
grid = Grid(5, 1, [feeder, Feeder(0, ORDER_KW, 2)], ['--breaker-timeout', '5s'])
cluster = grid.cluster
grid.sites_without_modbus.add(SITE)
reports: queue.Queue[tuple[float, bool]] = queue.Queue()


def follow_commands() -> None:
    last_position, due_s = None, 0.0
    while True:
        rows = cluster.http.get_json(SITE, '/v1/feeders').get('feeders')
        feeder.command = rows[0]['command'] if rows else 'none'
        feeder.can_close = feeder.opening_count < 2
        feeder.operate_breaker()
        if feeder.is_open != last_position or time.time() >= due_s:
            last_position, due_s = feeder.is_open, time.time() + 5
            reports.put((time.time() + DELAY_S, feeder.is_open))
        time.sleep(0.03)


def deliver_reports() -> None:
    while True:
        arrival_s, is_open = reports.get()
        time.sleep(max(arrival_s - time.time(), 0))
        reading = {'measured_kw': 0 if is_open else ORDER_KW, 'breaker': 'open' if is_open else 'closed'}
        cluster.http.send_request(SITE, 'PUT', f'/v1/feeders/{feeder.name}', reading)


grid.start_cluster()
start_thread(follow_commands)
start_thread(deliver_reports)
time.sleep(4)
first_slot = get_slot()
for kilowatts in (ORDER_KW, 0, ORDER_KW, 0):
    grid.send_order(kilowatts)
    wait_until(lambda: feeder.command == ('open' if kilowatts else 'close'))
    time.sleep(1)
time.sleep(15)
assert feeder.opening_count == 2 and feeder.is_open, f'feeder={feeder}, expected two openings'
print(grid.format_state())
row = grid.read_feeder_report(first_slot)[feeder.name]
report_result(row['outages'] != 2 or not row['still_off'], f'expected outages=2 and still_off=True, got {row}')
