#!/usr/bin/python3
"""After a change of the restoration policy, a delayed fall resumes with the next setpoint or command (docs/policy.md).

A release is in progress under restore_only_on_release when restore_interval_ms changes. An unblock of an unrelated site
then does not resume the fall, and cancels the release: a later setpoint of 0 kW restores nothing. --control omits the unblock.
"""
import time
from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(5, 1, ['--restore-only-on-release', '--restore-step-kw', '50000', '--restore-interval', '30s'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.send_request(0, 'PUT', '/v1/blocked/id:4')[0] == 200
time.sleep(0.5)
assert cluster.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 200000})[0] == 200
time.sleep(1)
assert cluster.send_request(0, 'POST', '/v1/release')[0] == 200
cluster.wait_for_output(150000)
status, text = cluster.apply_configuration(0, lambda text: text.replace('restore_interval_ms: 30000', 'restore_interval_ms: 500'))
assert status == 0, text
time.sleep(1)
if not IS_CONTROL:
    assert cluster.send_request(0, 'DELETE', '/v1/blocked/id:4')[0] == 200
time.sleep(3)
before = cluster.read_output(0)
assert cluster.put_proposal(1, 0)[0] == 200
time.sleep(6)
after = cluster.read_output(0)
assert after[1], f'the output is invalid: {after}'
report_result(after[0] != 0, f'output_kw={before[0]} before and {after[0]} 6 s after a standing proposal of 0 kW, expected 0')
