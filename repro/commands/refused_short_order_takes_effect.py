#!/usr/bin/python3
"""Without any fault, an operator ends a standing order of 60,000 kW by replacing it with one that lasts 1 or 2 slots.
Expected: a reply of 409 means that nothing changed (docs/api.md#http). --control lets the second order last 8 slots."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(7, 2)
cluster.start_and_wait_for_output(0)
wrong_count = 0
for slot_count in [8] * 4 if IS_CONTROL else [1, 2, 1, 2]:
    assert cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 60000}).status == 200
    time.sleep(3)
    reply = cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 60000, 'slot_count': slot_count})
    time.sleep(3)
    output_kw = cluster.modbus.read_output(1).kilowatts
    print(f'slot_count={slot_count} reply={reply} output_kw={output_kw}')
    wrong_count += reply[0] in (409, 503) and output_kw != 60000
report_result(wrong_count > 0, f'refused orders that ended the standing order: expected 0 of 4, got {wrong_count}')
