#!/usr/bin/python3
"""Three sites are destroyed, with t = 4, confirmation_count 2 and nothing shed. The operator releases, blocks them, and removes one.
Expected: the change is in force within 30 s, because no hold can exist. --control destroys two sites."""
import subprocess
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(16, 4, ['--confirmation-count', '2'])
group = [11, 15, 2]
dead_sites, observer = group[:2 if IS_CONTROL else 3], 1
cluster.start_and_wait_for_output(0)
time.sleep(3)
cluster.kill_nodes(dead_sites)
time.sleep(4)
for arguments in [('release',)] + [('block', site) for site in dead_sites]:
    wait_until(lambda: cluster.cli.run_with_address(observer, *arguments, check=False).exit_status == 0)
entry = f'{{id: {dead_sites[0]},'
try:
    cluster.cli.apply_edit(observer, lambda text: text.replace(entry, entry + ' removed: true,'), timeout_s=30)
    has_timed_out = False
except subprocess.TimeoutExpired:
    has_timed_out = True
print(cluster.cli.run_with_address(observer, 'status', check=False).text)
report_result(has_timed_out, f'expected the removal within 30 s, got has_timed_out={has_timed_out} {cluster.http.get_status(observer)["configuration"]}')
