#!/usr/bin/python3
"""The committee changes while the clocks are 25 s ahead. The operator follows docs/rewind.md: steps 1 to 3, step 4 refuses, and the operator does what the refusal says.
Expected: once that time has passed, the controllers start.

Usage: BINARY [--control]. The control only waits, without steps 2 to 4."""
import re
import subprocess
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(7, 1)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=25)
cluster.wait_for_output(0)
edited_path = cluster.write_file('edited.yaml', re.sub(r'committee: .*', 'committee: [0, 1, 2, 3, 5]', cluster.cli.run_with_id(0, 'config', 'show').stdout))
cluster.cli.run_with_id(0, 'config', 'apply', edited_path)
cluster.stop_nodes()


def apply_rewind():
    results = [cluster.cli.apply_rewind(i, '--confirm-time', check=False) for i in cluster.ids]
    print('rewind apply:', results[0].exit_status, results[0].stderr.strip())
    return results[0].stderr


if not IS_CONTROL:
    cluster.cli.prepare_rewind()
    if 'rewind line' in apply_rewind():
        subprocess.run(['sed', '-i', '/^rewind/d', cluster.directory + '/cluster.key'], check=True)
time.sleep(28)
cluster.start_nodes(cluster.ids)
time.sleep(6)
print(cluster.read_log(0).splitlines()[-1])
valid_count = cluster.count_valid(0)
report_result(valid_count < 7, f'valid_count={valid_count} after the wait (expected 7)')
