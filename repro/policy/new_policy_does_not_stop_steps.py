#!/usr/bin/python3
"""restore_only_on_release and a minimum hold are turned on during restoration steps.
Expected (docs/policy.md#changes-of-the-configuration): the output falls no further. --control turns them on before the fall."""
import time

from harness.cluster_file import set_policy
from harness.scenarios.holds import start_policy_cluster
from harness.script import IS_CONTROL, report_result

steps = 'restore_step_kw: 5000, restore_interval_ms: 1000'
cluster = start_policy_cluster(policy=steps)
cluster.modbus.write_confirmed_proposal(1, 80000, timeout_s=20)
cluster.wait_for_output(80000)
cluster.modbus.write_confirmed_proposal(1, 80000 if IS_CONTROL else 0, timeout_s=20)
time.sleep(2)
cluster.cli.apply_edit(0, lambda text: set_policy(text, steps + ', restore_only_on_release: true, min_hold_ms: 600000'))
time.sleep(0.5)
expected_kw = cluster.modbus.read_output(0).kilowatts
cluster.modbus.write_confirmed_proposal(1, 0, timeout_s=20)
time.sleep(6)
report_result(cluster.modbus.read_output(0).kilowatts < expected_kw, f'output_kw={cluster.modbus.read_output(0).kilowatts}, expected {expected_kw}')
