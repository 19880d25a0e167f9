#!/usr/bin/python3
"""One controller starts with its clock 1 h ahead, and the clock is corrected 3 s later. The controller is then live, armed and valid.
Expected: it executes operator commands (docs/policy.md#commands). --control starts it with the clock 1 h behind."""
from harness import *

cluster = Cluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
site = 3
cluster.kill_nodes([site], signal.SIGTERM)
cluster.clock_offset_s = -3600 if IS_CONTROL else 3600
cluster.start_nodes([site])
time.sleep(3)
set_clock_offset(cluster.processes[site], 0)
cluster.wait_for_output(0)
time.sleep(10)
assert cluster.count_valid(0) == len(cluster.ids), 'expected a valid output at every controller'
results = {' '.join(command): cluster.run_cli(site, *command) for command in (['order', '60000'], ['block', '5'], ['release'])}
print(results)
failed = [command for command, (status, _) in results.items() if status != 0]
report_result(bool(failed), f'commands through a valid controller: expected failed=[], got failed={failed}')
