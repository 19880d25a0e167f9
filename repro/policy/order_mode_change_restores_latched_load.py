#!/usr/bin/python3
"""Under restore_only_on_release, a relay's 50,000 kW wait for a release below a timed order. order_mode changes from max to add, and the order expires.
Expected (docs/policy.md#restoration): at least 50,000 kW stay shed, whether or not the change is refused. --control omits the change."""
import time

from harness.cluster_file import set_policy
from harness.scenarios.holds import start_policy_cluster
from harness.script import IS_CONTROL, report_result

cluster = start_policy_cluster(policy='restore_only_on_release: true')
cluster.modbus.write_confirmed_proposal(1, 50000, timeout_s=20)
cluster.wait_for_output(50000)
cluster.cli.run_with_address(0, 'order', 60000, '--slot-count', 48)
time.sleep(1)
cluster.modbus.write_confirmed_proposal(1, 0, timeout_s=20)
time.sleep(2)
if not IS_CONTROL:
    print(cluster.cli.apply_edit(0, lambda text: set_policy(text, 'restore_only_on_release: true, order_mode: add'), check=False))
time.sleep(12)
report_result(cluster.modbus.read_output(0).kilowatts < 50000, f'output_kw={cluster.modbus.read_output(0).kilowatts}, expected at least 50000')
