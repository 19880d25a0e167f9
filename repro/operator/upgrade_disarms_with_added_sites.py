#!/usr/bin/python3
# Upgrades from: bdbd3e2 1fb2fd03
"""Three sites without a load were added under the old release and do not run yet (max_excluded = 2). The operator follows the upgrade steps of CHANGELOG.md.
Expected (step 5): the status shows `live and armed`, and a request is shed.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too."""
from operator_harness import *

cluster = OperatorCluster(7, 1, ['--sheddable-kw', '20000'], BINARIES[0 if IS_CONTROL else 1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
entries = ''.join(f'  - {{id: {i}, name: added-{i}, address: "127.0.0.1:{API_PORT + i}", zone: added-{i}}}\n' for i in (7, 8, 9))
edited_path = cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as edited_file:
    edited_file.write(re.sub(r'.*\{id: 6,.*\n', lambda match: match[0] + entries, cluster.run_client(0, 'config', 'show').stdout))
cluster.run_client(0, 'config', 'apply', edited_path)
wait_until(lambda: cluster.get_status(0)['configuration']['stage'] == 'stable')
cluster.wait_for_output(0)
cluster.stop_nodes()
cluster.binary = BINARIES[0]
cluster.start_nodes(cluster.ids)
cluster.start_masters({1: 50000})
time.sleep(15)
report_result(cluster.get_output_kw(0) != 50000, f"expected output_kw=50000; got {cluster.describe_state(0)} reason={cluster.get_status(0)['reason']!r}")
