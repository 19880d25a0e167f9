#!/usr/bin/python3
"""Under restore_only_on_release, an order "never restores load below its value" (docs/policy.md#restoration).

With steps and min_hold_ms=600000, 300000 kW stay shed. An operator orders 200000 kW for 4 slots. After the first step, restore_only_on_release is turned on.
The output falls below 200000 kW without a release. --control gives the order 40 slots, so that it expires just after the change.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1, ['--min-hold', '600s', '--restore-step-kw', '25000', '--restore-interval', '4s'])
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(6, 300000).status == 200
cluster.wait_for_output(300000)
assert cluster.http.put_proposal(6, 0).status == 200
time.sleep(2)
cluster.cli.run_with_address(8, 'order', 200000, '--slot-count', 40 if IS_CONTROL else 4)
time.sleep(1.5)
result = cluster.cli.apply_edit(8, lambda text: text.replace('restore_only_on_release: false', 'restore_only_on_release: true'), check=False)
assert result.exit_status == 0 and cluster.modbus.read_output(8).kilowatts > 200000, result.text
changes = cluster.modbus.trace_output(8, 26)
report_result(changes[-1][1].kilowatts < 200000, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected at least 200000 kW')
