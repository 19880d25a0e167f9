#!/usr/bin/python3
"""Under restore_only_on_release, 50,000 kW wait for a release. After a clean stop, `config offline` turns that key off. The acceptors' disks are
replaced before the start, and the operator runs `resume`. A relay writes its usual 0 kW.
Expected (P16, N79; docs/policy.md: "load that was waiting for a release keeps waiting for it"): the output stays.

Usage: BINARY [--control]. The control keeps the disks."""
from operator_harness import *

cluster = OperatorCluster(9, 1, ['--restore-only-on-release'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(6, 50000)
cluster.wait_for_output(50000)
cluster.start_masters({6: 0})
time.sleep(3)
edited_path, record_path = cluster.directory + '/edited.yaml', cluster.directory + '/record'
with open(edited_path, 'w') as edited_file:
    edited_file.write(cluster.run_client(0, 'config', 'show').stdout.replace('restore_only_on_release: true', 'restore_only_on_release: false'))
cluster.stop_nodes()
cluster.run_cli('config', 'offline', 'prepare', edited_path, '--data-dir', cluster.get_data_directory(0), '--out', record_path, check=True)
for i in cluster.ids:
    cluster.run_cli('config', 'offline', 'install', record_path, '--data-dir', cluster.get_data_directory(i), check=True)
cluster.erase_disks([] if IS_CONTROL else cluster.committee)
cluster.start_nodes(cluster.ids)
if not IS_CONTROL:
    wait_until(lambda: 'gridpact resume' in cluster.get_status(8).get('reason', ''))
    cluster.run_client(8, 'resume')
wait_until(lambda: cluster.get_status(8).get('armed'))
time.sleep(8)
report_result(cluster.get_output_kw(8) != 50000, cluster.describe_state(8) + ' without a release (expected output_kw=50000)')
