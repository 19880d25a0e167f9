#!/usr/bin/python3
"""Under restore_only_on_release, 50,000 kW wait for a release, and the relay of site 6 writes 0 kW every second. The controllers are stopped, site 6 first.
`config offline` turns restore_only_on_release off.
Expected (P16; CHANGELOG: "Turning off restore_only_on_release while proposals stand no longer restores the load that waits for a release"): the output stays.

Usage: BINARY [--control]. The control stops site 6 last."""
from operator_harness import *

cluster = OperatorCluster(7, 1, ['--restore-only-on-release'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(6, 50000)
cluster.wait_for_output(50000)
cluster.start_masters({6: 0})
time.sleep(3)
edited_path, record_path = cluster.directory + '/edited.yaml', cluster.directory + '/record'
with open(edited_path, 'w') as edited_file:
    edited_file.write(cluster.run_client(0, 'config', 'show').stdout.replace('restore_only_on_release: true', 'restore_only_on_release: false'))
cluster.stop_nodes(cluster.list_others([6]) if IS_CONTROL else [6])
time.sleep(1)
cluster.stop_nodes()
cluster.run_cli('config', 'offline', 'prepare', edited_path, '--data-dir', cluster.get_data_directory(0), '--out', record_path, check=True)
for i in cluster.ids:
    cluster.run_cli('config', 'offline', 'install', record_path, '--data-dir', cluster.get_data_directory(i), check=True)
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.get_status(6).get('armed'))
time.sleep(6)
report_result(cluster.get_output_kw(0) != 50000, cluster.describe_state(0) + ' without a release (expected output_kw=50000)')
