#!/usr/bin/python3
"""Under restore_only_on_release, a relay's 50,000 kW wait for a release below a timed order. order_mode changes from max to add, and the order expires.
Expected (docs/policy.md#restoration): at least 50,000 kW stay shed, whether or not the change is refused. --control omits the change."""
from hold_cluster import *

cluster = HoldCluster(policy='restore_only_on_release: true')
cluster.write_modbus(1, 50000)
cluster.wait_for_output(50000)
assert cluster.run_cli(0, 'order', 60000, '--slot-count', 48)[0] == 0
time.sleep(1)
cluster.write_modbus(1, 0)
time.sleep(2)
if not IS_CONTROL:
    print(cluster.apply_configuration(0, lambda text: set_policy(text, 'restore_only_on_release: true, order_mode: add')))
time.sleep(12)
report_result(cluster.get_output() < 50000, f'output_kw={cluster.get_output()}, expected at least 50000')
