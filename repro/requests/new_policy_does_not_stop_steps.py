#!/usr/bin/python3
"""restore_only_on_release and a minimum hold are turned on during restoration steps.
Expected (docs/policy.md#changes-of-the-configuration): the output falls no further. --control turns them on before the fall."""
from hold_cluster import *

steps = 'restore_step_kw: 5000, restore_interval_ms: 1000'
cluster = HoldCluster(policy=steps)
cluster.write_modbus(1, 80000)
cluster.wait_for_output(80000)
cluster.write_modbus(1, 80000 if IS_CONTROL else 0)
time.sleep(2)
assert cluster.apply_configuration(0, lambda text: set_policy(text, steps + ', restore_only_on_release: true, min_hold_ms: 600000'))[0] == 0
time.sleep(0.5)
expected_kw = cluster.get_output()
cluster.write_modbus(1, 0)
time.sleep(6)
report_result(cluster.get_output() < expected_kw, f'output_kw={cluster.get_output()}, expected {expected_kw}')
