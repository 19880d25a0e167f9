#!/usr/bin/python3
"""Load that was waiting for a release keeps waiting for it under a later policy (docs/policy.md#changes-of-the-configuration).

The load waits, min_hold_ms changes, an unrelated site is blocked, and restore_only_on_release is switched off.
A routine proposal of 0 kW then restores all load without a release. --control omits the block.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result


def replace_setting(old, new):
    cluster.cli.apply_edit(0, lambda text: text.replace(old, new))
    time.sleep(1)


cluster = Cluster(5, 1, ['--restore-only-on-release'])
cluster.start_and_wait_for_output(0)
assert cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 200000, 'slot_count': 4}).status == 200
time.sleep(2)
replace_setting('min_hold_ms: 0', 'min_hold_ms: 1000')
if not IS_CONTROL:
    assert cluster.http.send_request(0, 'PUT', '/v1/blocked/id:4').status == 200
replace_setting('restore_only_on_release: true', 'restore_only_on_release: false')
assert cluster.http.put_proposal(1, 0).status == 200
time.sleep(3)
output = cluster.modbus.read_output(0)
assert output.is_valid, f'the output is invalid: {output}'
report_result(output.kilowatts != 200000, f'output_kw={output.kilowatts} without a release, expected 200000')
