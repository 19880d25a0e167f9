#!/usr/bin/python3
"""A cluster without a restoration policy sheds 50,000 kW. `config offline` sets min_hold_ms to 60,000. After the start, the relay returns to 0 kW.
Expected (P13, docs/policy.md#changes-of-the-configuration): "If there was no restoration policy, the minimum hold counts from the change", so the output stays.

Usage: BINARY [--control]. The control makes the same change with `config apply`, and then the same full stop."""
from operator_harness import *

cluster = OperatorCluster(5, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
rise_time = time.time()
cluster.write_accepted_proposal(4, 50000)
cluster.wait_for_output(50000)
edited_path, record_path = cluster.directory + '/edited.yaml', cluster.directory + '/record'
with open(edited_path, 'w') as edited_file:
    edited_file.write(cluster.run_client(0, 'config', 'show').stdout.replace('min_hold_ms: 0', 'min_hold_ms: 60000'))
if IS_CONTROL:
    cluster.run_client(0, 'config', 'apply', edited_path)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.run_cli('config', 'offline', 'prepare', edited_path, '--data-dir', cluster.get_data_directory(0), '--out', record_path, check=True)
    for i in cluster.ids:
        cluster.run_cli('config', 'offline', 'install', record_path, '--data-dir', cluster.get_data_directory(i), check=True)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(50000)
assert 'min_hold_ms: 60000' in cluster.run_client(0, 'config', 'show').stdout
cluster.write_accepted_proposal(4, 0)
time.sleep(8)
output_kw, elapsed_s = cluster.get_output_kw(0), time.time() - rise_time
assert elapsed_s < 60
report_result(output_kw != 50000, f'output_kw={output_kw} {elapsed_s:.1f} s after the rise (expected 50000 for 60 s after the change)')
