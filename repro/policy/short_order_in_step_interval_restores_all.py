#!/usr/bin/python3
"""Under restore_only_on_release, an order lasts until its fall begins (docs/policy.md#restoration).

A timed order for exactly one step is given while the interval of the previous step still runs. It expires before its fall
begins, and all load is restored without a release. --control gives the same order after the interval.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(5, 1, ['--restore-only-on-release', '--restore-step-kw', '50000', '--restore-interval', '3s'])
cluster.start_and_wait_for_output(0)
assert cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 200000}).status == 200
cluster.wait_for_output(200000)
time.sleep(2)
assert cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 150000, 'slot_count': 4}).status == 200
cluster.wait_for_output(150000)
time.sleep(4 if IS_CONTROL else 0.5)
assert cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 100000, 'slot_count': 4}).status == 200
changes = cluster.modbus.trace_output(0, 11)
outputs = [(elapsed_ms, output.kilowatts) for elapsed_ms, output in changes if output and output.is_valid]
report_result(outputs[-1][1] != 100000, f'valid (elapsed_ms, output_kw)={outputs}, expected a last output of 100000 kW')
