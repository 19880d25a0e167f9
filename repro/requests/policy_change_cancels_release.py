#!/usr/bin/python3
"""With restore_only_on_release and steps, an operator releases, and then raises restore_step_kw. A relay then proposes 0 kW each second.
Expected: "The fall resumes with the next setpoint or command" (docs/policy.md). --control makes an unrelated change instead."""
from harness import *

cluster = Cluster(7, 2, ['--restore-only-on-release', '--restore-step-kw', '10000', '--restore-interval', '2s'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.write_proposal_with_retries(1, 100000) == 0
cluster.wait_for_output(100000)
assert cluster.run_cli(0, 'release')[0] == 0
old_text, new_text = ('name: controller-6', 'name: renamed') if IS_CONTROL else ('restore_step_kw: 10000', 'restore_step_kw: 20000')
assert cluster.apply_configuration(0, lambda text: text.replace(old_text, new_text))[0] == 0
time.sleep(1)
for _ in range(25):
    assert cluster.write_proposal(1, 0) == 0
    time.sleep(1)
summary = cluster.get_summary(0)
print(summary)
report_result(summary['output_kw'] != 0, f'after a release and 25 s of setpoints of 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]}')
