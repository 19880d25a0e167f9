#!/usr/bin/python3
"""One controller starts with its clock 1 h ahead, and the clock is corrected 3 s later. The controller is then live, armed and valid.
Expected: it executes operator commands (docs/policy.md#commands). --control starts it with the clock 1 h behind."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(7, 2)
cluster.start_and_wait_for_output(0)
site = 3
cluster.stop_nodes([site])
cluster.start_nodes([site], clock_offset_s=-3600 if IS_CONTROL else 3600)
time.sleep(3)
cluster.set_clock_offset(site, 0)
cluster.wait_for_output(0)
time.sleep(10)
assert cluster.count_valid(0) == len(cluster.ids), 'expected a valid output at every controller'
results = {' '.join(command): cluster.cli.run_with_address(site, *command, check=False) for command in (['order', '60000'], ['block', '5'], ['release'])}
print(results)
failed = [command for command, result in results.items() if result.exit_status != 0]
report_result(bool(failed), f'commands through a valid controller: expected failed=[], got failed={failed}')
