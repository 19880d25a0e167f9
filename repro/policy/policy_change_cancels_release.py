#!/usr/bin/python3
"""With restore_only_on_release and steps, an operator releases, and then raises restore_step_kw. A relay then proposes 0 kW each second.
Expected: "The fall resumes with the next setpoint or command" (docs/policy.md). --control makes an unrelated change instead."""
import time

from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL

cluster = Cluster(7, 2, ['--restore-only-on-release', '--restore-step-kw', '10000', '--restore-interval', '2s'])
cluster.start_and_wait_for_output(0)
assert cluster.modbus.write_proposal_with_retries(1, 100000) == 0
cluster.wait_for_output(100000)
cluster.cli.run_with_address(0, 'release')
old_text, new_text = ('name: controller-6', 'name: renamed') if IS_CONTROL else ('restore_step_kw: 10000', 'restore_step_kw: 20000')
cluster.cli.apply_edit(0, lambda text: text.replace(old_text, new_text))
time.sleep(1)
for _ in range(25):
    assert cluster.modbus.write_proposal(1, 0) == 0
    time.sleep(1)
report_output(cluster, 0, 0, 'after a release and 25 s of setpoints of 0 kW')
