#!/usr/bin/python3
"""Three added sites without a load do not run yet (max_excluded = 2). The clocks run 8 h ahead, and the cluster is rewound (docs/rewind.md).
Expected: the cluster is armed as before, and a request is shed.

Usage: BINARY [--control]. The control restarts with correct clocks, and without a rewind."""
from operator_harness import *

cluster = OperatorCluster(7, 1, ['--sheddable-kw', '20000'])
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
cluster.start_nodes(cluster.ids, 0 if IS_CONTROL else 8 * 3600)
cluster.wait_for_output(0)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.rewind_directories()
cluster.start_nodes(cluster.ids)
cluster.start_masters({1: 50000})
time.sleep(15)
report_result(cluster.get_output_kw(0) != 50000, f"expected output_kw=50000; got {cluster.describe_state(0)} reason={cluster.get_status(0)['reason']!r}")
