#!/usr/bin/python3
"""In a cluster of 3, one acceptor is in maintenance, where it still votes. Another one crashes. Before switching the first off, the operator repeats `maintenance on`.
Expected: the command is refused, because no majority would remain. It must not print that the controller "can be switched off".

Usage: BINARY [--control]. The control omits the first `maintenance on`."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

cluster = Cluster(3, 1)
cluster.start_and_wait_for_output(0)
time.sleep(1)
if not IS_CONTROL:
    cluster.cli.run_with_id(0, 'maintenance', 'on')
cluster.kill_nodes([1])
time.sleep(4)
assert cluster.http.get_json(2, f'/v1/slots/{get_slot() - 3}')['state'] != 'pending'
result = cluster.cli.run_with_id(0, 'maintenance', 'on', check=False)
print(result.stdout, result.stderr)
cluster.kill_nodes([0])
time.sleep(2)
state = cluster.http.get_json(2, f'/v1/slots/{get_slot() - 3}')['state']
report_result(result.exit_status == 0, f'exit_status={result.exit_status} (expected 1); state={state} of a slot after the switch-off')
