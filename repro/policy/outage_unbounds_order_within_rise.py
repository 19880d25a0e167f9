#!/usr/bin/python3
"""Under restore_only_on_release, an order restores no load below its value or below the demand of its slot (docs/policy.md#restoration).

A short order of 150000 kW follows a rise to 200000 kW, and has a one-slot proposal of 300000 kW in its own slot. An outage of 3 s begins once these are marked,
and the order expires. Expected: 300000 kW stay shed, and a repeated order lowers the output to 150000 kW and no further. --control omits the outage.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, start_thread

cluster = Cluster(5, 1, ['--restore-only-on-release', '--min-hold', '3s', '--delay-ms', '25'])
cluster.start_and_wait_for_output(0)
time.sleep(2)
sleep_until_offset(100)
cluster.http.start_one_slot_proposal(1, 200000)
slot, replies = sleep_until_offset(20), []
start_thread(lambda: replies.append(cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 150000, 'slot_count': 1})))
cluster.http.start_one_slot_proposal(1, 300000)
sleep_until_offset(0)
sleep_until_offset(150)
if not IS_CONTROL:
    firewall.drop_datagrams(cluster.ids, cluster.ids)
time.sleep(3)
before = cluster.modbus.read_output(0)
firewall.clear_rules()
changes = cluster.modbus.trace_output(0, 10)
assert replies[0][1].get('slot') == slot + 1 and before[0] == 300000, f'replies={replies}, expected slot={slot + 1}; output={before}'
if {output.kilowatts for _, output in changes if output} != {300000}:
    report_result(True, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 300000 kW before the second order')
assert cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 150000, 'slot_count': 1}).status == 200
changes = cluster.modbus.trace_output(0, 5)
report_result(changes[-1][1].kilowatts != 150000, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 150000 kW')
