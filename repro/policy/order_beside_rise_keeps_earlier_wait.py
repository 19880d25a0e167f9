#!/usr/bin/python3
"""A command acts on the demand of its slot, so load that is requested in that slot needs another command (docs/policy.md#restoration).

Load waits for a release when restore_only_on_release is switched off, and a minimum hold of 1 s stays. An order of 100000 kW has a one-slot proposal
of 300000 kW in its slot. Expected: 300000 kW stay shed, and a repeated order lowers the output to 100000 kW. --control leaves restore_only_on_release on.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, start_thread

cluster = Cluster(5, 1, ['--restore-only-on-release', '--min-hold', '1s'])
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(2, 0).status == 200
assert cluster.http.put_proposal(1, 200000, 4).status == 200
time.sleep(3)
if not IS_CONTROL:
    cluster.cli.apply_edit(0, lambda text: text.replace('restore_only_on_release: true', 'restore_only_on_release: false'))
time.sleep(2)
cluster.wait_for_output(200000)
slot = sleep_until_offset(50)
start_thread(cluster.http.put_proposal, 1, 300000, 1)
status, reply = cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 100000})
assert reply.get('slot') == slot + 1, f'reply={reply}, expected slot={slot + 1}'
changes = cluster.modbus.trace_output(0, 5)
if changes[-1][1].kilowatts != 300000:
    report_result(True, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 300000 kW before the second order')
assert cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 100000}).status == 200
changes = cluster.modbus.trace_output(0, 5)
report_result(changes[-1][1].kilowatts != 100000, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 100000 kW')
