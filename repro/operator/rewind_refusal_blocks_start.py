#!/usr/bin/python3
"""The committee changes while the clocks are 25 s ahead. The operator follows docs/rewind.md: steps 1 to 3, step 4 refuses, and the operator does what the refusal says.
Expected: once that time has passed, the controllers start.

Usage: BINARY [--control]. The control only waits, without steps 2 to 4."""
from operator_harness import *

cluster = OperatorCluster(7, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, 25)
cluster.wait_for_output(0)
edited_path = cluster.directory + '/edited.yaml'
open(edited_path, 'w').write(re.sub(r'committee: .*', 'committee: [0, 1, 2, 3, 5]', cluster.run_client(0, 'config', 'show').stdout))
cluster.run_client(0, 'config', 'apply', edited_path)
cluster.stop_nodes()


def apply_rewind():
    results = [cluster.run_client(i, 'rewind', 'apply', '--data-dir', cluster.get_data_directory(i), '--confirm-time', check=False) for i in cluster.ids]
    print('rewind apply:', results[0].returncode, results[0].stderr.strip())
    return results[0].stderr


if not IS_CONTROL:
    cluster.run_cli('rewind', 'prepare', '--config', cluster.config_path, check=True)
    if 'rewind line' in apply_rewind():
        subprocess.run(['sed', '-i', '/^rewind/d', cluster.directory + '/cluster.key'], check=True)
time.sleep(28)
cluster.start_nodes(cluster.ids)
time.sleep(6)
print(open(cluster.directory + '/log0').read().splitlines()[-1])
valid_count = cluster.count_valid(0)
report_result(valid_count < 7, f'valid_count={valid_count} after the wait (expected 7)')
