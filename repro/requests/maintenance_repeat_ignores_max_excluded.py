#!/usr/bin/python3
"""A site outside the committee is in maintenance. Two other sites then crash, which exceeds max_excluded = 2 and disarms the cluster. As docs/deployment.md
advises, the technician repeats `maintenance on` before switching off. Expected (N11): it is refused, because `maintenance off` would arm the cluster again.
--control leaves out the first `maintenance on`."""
from harness import *

SITE_ID = 8
cluster = Cluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
if not IS_CONTROL:
    wait_until(lambda: cluster.run_cli(SITE_ID, 'maintenance', 'on')[0] == 0)
cluster.kill_nodes([6, 7])
time.sleep(5)
valid_count = cluster.count_valid(0)
exit_status, text = cluster.run_cli(SITE_ID, 'maintenance', 'on')
cluster.run_cli(SITE_ID, 'maintenance', 'off')
cluster.wait_for_output(0)
report_result(exit_status == 0, f'expected a refusal; got exit_status={exit_status} {text!r} with valid_count={valid_count}')
