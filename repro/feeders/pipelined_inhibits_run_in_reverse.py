#!/usr/bin/python3
"""A Modbus operator pipelines two writes on one connection: it clears a feeder's inhibit, and sets it. Both get a normal
response. The operator then orders 7 MW. The writes are repeated up to 5 times, until the inhibit reads as cleared.

Expected: the last write applies, so the inhibited breaker stays closed. --control waits for the first response.
"""
import struct
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

WRITE_SINGLE_REGISTER, INHIBIT_ADDRESS, SITE = 6, 2000, 4
feeder = Feeder(SITE, 8000, 1)
grid = Grid(5, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(4)])
grid.cluster.node_flags = ['--modbus-operators', '127.0.0.1', '--modbus-response-timeout', '2s']
grid.start_cluster()
connection = grid.cluster.modbus.open_connection(SITE)
responses = connection.makefile('rb')
clear_request, set_request = (struct.pack('>HHHBBHH', value, 0, 6, 1, WRITE_SINGLE_REGISTER, INHIBIT_ADDRESS, value)
                              for value in (0, 1))
for _ in range(5):
    for request in [clear_request, set_request] if IS_CONTROL else [clear_request + set_request]:
        connection.sendall(request)
        assert responses.read(len(request)) == request, 'expected normal responses, which repeat the requests'
    time.sleep(0.5)
    is_inhibited = grid.cluster.http.get_json(SITE, '/v1/feeders')['feeders'][0]['inhibited']
    if not is_inhibited:
        break
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
print(grid.format_state())
report_result(feeder.opening_count or not is_inhibited,
              f'expected inhibited=True opening_count=0, got inhibited={is_inhibited} opening_count={feeder.opening_count}')
