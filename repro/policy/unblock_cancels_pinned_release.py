#!/usr/bin/python3
"""After a change of the restoration policy, a delayed fall resumes with the next setpoint or command (docs/policy.md).

A release is in progress under restore_only_on_release when restore_interval_ms changes. An unblock of an unrelated site
then does not resume the fall, and cancels the release: a later setpoint of 0 kW restores nothing. --control omits the unblock.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(5, 1, ['--restore-only-on-release', '--restore-step-kw', '50000', '--restore-interval', '30s'])
cluster.start_and_wait_for_output(0)
assert cluster.http.send_request(0, 'PUT', '/v1/blocked/id:4').status == 200
time.sleep(0.5)
assert cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 200000}).status == 200
time.sleep(1)
assert cluster.http.send_request(0, 'POST', '/v1/release').status == 200
cluster.wait_for_output(150000)
cluster.cli.apply_edit(0, lambda text: text.replace('restore_interval_ms: 30000', 'restore_interval_ms: 500'))
time.sleep(1)
if not IS_CONTROL:
    assert cluster.http.send_request(0, 'DELETE', '/v1/blocked/id:4').status == 200
time.sleep(3)
before = cluster.modbus.read_output(0)
assert cluster.http.put_proposal(1, 0).status == 200
time.sleep(6)
after = cluster.modbus.read_output(0)
assert after[1], f'the output is invalid: {after}'
report_result(after[0] != 0, f'output_kw={before[0]} before and {after[0]} 6 s after a standing proposal of 0 kW, expected 0')
