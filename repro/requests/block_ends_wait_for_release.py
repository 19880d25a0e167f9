#!/usr/bin/python3
"""Load that was waiting for a release keeps waiting for it under a later policy (docs/policy.md#changes-of-the-configuration).

The load waits, min_hold_ms changes, an unrelated site is blocked, and restore_only_on_release is switched off.
A routine proposal of 0 kW then restores all load without a release. --control omits the block.
"""
import time
from harness import IS_CONTROL, Cluster, report_result


def replace_setting(old, new):
    status, text = cluster.apply_configuration(0, lambda text: text.replace(old, new))
    assert status == 0, text
    time.sleep(1)


cluster = Cluster(5, 1, ['--restore-only-on-release'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 200000, 'slot_count': 4})[0] == 200
time.sleep(2)
replace_setting('min_hold_ms: 0', 'min_hold_ms: 1000')
if not IS_CONTROL:
    assert cluster.send_request(0, 'PUT', '/v1/blocked/id:4')[0] == 200
replace_setting('restore_only_on_release: true', 'restore_only_on_release: false')
assert cluster.put_proposal(1, 0)[0] == 200
time.sleep(3)
output = cluster.read_output(0)
assert output[1], f'the output is invalid: {output}'
report_result(output[0] != 200000, f'output_kw={output[0]} without a release, expected 200000')
