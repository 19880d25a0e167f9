#!/usr/bin/python3
"""A site outside the committee is in maintenance. Two other sites then crash, which exceeds max_excluded = 2 and disarms the cluster. As docs/deployment.md
advises, the technician repeats `maintenance on` before switching off. Expected (N11): it is refused, because `maintenance off` would arm the cluster again.
--control leaves out the first `maintenance on`."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

SITE_ID = 8
cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
if not IS_CONTROL:
    wait_until(lambda: cluster.cli.run_with_address(SITE_ID, 'maintenance', 'on', check=False).exit_status == 0)
cluster.kill_nodes([6, 7])
time.sleep(5)
valid_count = cluster.count_valid(0)
result = cluster.cli.run_with_address(SITE_ID, 'maintenance', 'on', check=False)
cluster.cli.run_with_address(SITE_ID, 'maintenance', 'off', check=False)
cluster.wait_for_output(0)
report_result(result.exit_status == 0, f'expected a refusal; got exit_status={result.exit_status} {result.text!r} with valid_count={valid_count}')
