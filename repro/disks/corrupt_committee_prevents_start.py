#!/usr/bin/python3
"""A corrupt disk is repaired, unless both copies of `identity` are corrupt (docs/guarantees.md).

A controller is killed, and its files `committee` and `configuration-1` are emptied. It must start, and fetch the configuration. --control empties only `committee`.
"""
import os

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(5, 1)
cluster.start_and_wait_for_output(0)
paths = [f'{cluster.get_data_directory(1)}/{name}' for name in ('committee', 'configuration-1')]
wait_until(lambda: all(map(os.path.exists, paths)))
cluster.kill_nodes([1])
for path in paths[:1] if IS_CONTROL else paths:
    os.truncate(path, 0)
cluster.start_nodes([1])
wait_until(lambda: cluster.processes[1].poll() is not None or os.path.getsize(paths[1]) > 0)
exit_status = cluster.processes[1].poll()
if exit_status is None:
    cluster.wait_for_output(0)
report_result(exit_status is not None, f'exit_status={exit_status}, expected a running controller')
