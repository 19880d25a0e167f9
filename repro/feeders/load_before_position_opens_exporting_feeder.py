#!/usr/bin/python3
"""An exporting feeder trips and recloses. Its IEC 104 gateway reports each change in the order of the object addresses:
the load (6000+P), and then the position (7000+P). An order of 5,000 kW follows before the next cyclic report.

Expected: the exporting feeder is skipped, and the other one opens. --control reports the position first.
"""
import struct
import tempfile
import time

from harness.cluster import Cluster
from harness.iec104 import SETPOINT_TYPE, IEC104Master
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

DOUBLE_COMMAND_TYPE, LOAD_BASE_ADDRESS, POSITION_BASE_ADDRESS, BREAKER_OPEN, BREAKER_CLOSED = 46, 6000, 7000, 1, 2
SITE, ORDER_KW, LOADS_KW = 1, 5000, (-3000, 8000)


def send_reading(point: int, is_open: bool) -> None:
    commands = [(SETPOINT_TYPE, LOAD_BASE_ADDRESS + point, struct.pack('<fB', 0 if is_open else LOADS_KW[point], 0)),
                (DOUBLE_COMMAND_TYPE, POSITION_BASE_ADDRESS + point, bytes([BREAKER_OPEN if is_open else BREAKER_CLOSED]))]
    for command in reversed(commands) if IS_CONTROL else commands:
        assert gateway.send_command(*command), f'command={command}: expected a positive confirmation'


with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    table.write(f'site,feeder,nominal_kw,priority,point\ncontroller-{SITE},Solar,14000,1,0\ncontroller-{SITE},Quarry,8000,2,1\n')
    table.flush()
    cluster = Cluster(5, 1, ['--feeders', table.name], clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
gateway = IEC104Master(SITE)
for point, is_open in ((0, False), (1, False), (0, True), (0, False)):
    send_reading(point, is_open)
    time.sleep(0.5)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
open_points: set[int] = set()
for _ in range(80):
    for feeder in cluster.http.get_json(SITE, '/v1/feeders')['feeders']:
        if feeder['command'] == 'open' and feeder['point'] not in open_points:
            open_points.add(feeder['point'])
            send_reading(feeder['point'], True)
    time.sleep(0.05)
off_kw, shed_kw = sum(LOADS_KW[point] for point in open_points), cluster.http.get_json(0, '/v1/fleet')['shed_kw']
report_result(open_points != {1}, f'order of {ORDER_KW} kW: expected open_points={{1}}, got {open_points} with off_kw={off_kw}, and shed_kw={shed_kw} in the fleet view')
