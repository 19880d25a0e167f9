#!/usr/bin/python3
"""Under restore_only_on_release, an order restores load down to its value, and a change of the configuration restores no more.

A timed order of 100000 kW needs 2 s of steps and lasts 8 s. A change of min_hold_ms stops its fall, and the order expires.
Its authorization stays, so a later routine proposal of 0 kW restores all load. --control changes depth instead.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(5, 1, ['--restore-only-on-release', '--restore-step-kw', '50000', '--restore-interval', '2s'])
cluster.start_and_wait_for_output(0)
assert cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 300000}).status == 200
time.sleep(1)
assert cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 100000, 'slot_count': 40}).status == 200
edit = ('depth: 2', 'depth: 3') if IS_CONTROL else ('min_hold_ms: 0', 'min_hold_ms: 1000')
cluster.cli.apply_edit(0, lambda text: text.replace(*edit))
time.sleep(12)
before = cluster.modbus.read_output(0)
assert cluster.http.put_proposal(1, 0).status == 200
time.sleep(12)
after = cluster.modbus.read_output(0)
assert after[1], f'the output is invalid: {after}'
report_result(after[0] < 100000, f'output_kw={before[0]} after the order and {after[0]} after a proposal of 0 kW, expected at least 100000')
