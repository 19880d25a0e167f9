#!/usr/bin/python3
# Upgrades from: bdbd3e2 1fb2fd03
"""50,000 kW wait for a release under the old release. Each directory is migrated by a start of its own, so no slot is decided.
`config offline` then turns restore_only_on_release off. A relay then writes its usual 0 kW.
Expected (CHANGELOG.md: turning it off "no longer restores the load that waits for a release"): the output stays until a release.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too."""
from operator_harness import *

cluster = OperatorCluster(5, 1, ['--restore-only-on-release'], BINARIES[0 if IS_CONTROL else 1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(4, 50000)
cluster.wait_for_output(50000)
cluster.write_accepted_proposal(4, 0)
time.sleep(3)
edited_path, record_path = cluster.directory + '/edited.yaml', cluster.directory + '/record'
with open(edited_path, 'w') as edited_file:
    edited_file.write(cluster.run_client(0, 'config', 'show').stdout.replace('on_release: true', 'on_release: false'))
cluster.stop_nodes()
cluster.binary = BINARIES[0]
for i in cluster.ids:
    cluster.start_nodes([i])
    wait_until(lambda: cluster.get_status(i))
    cluster.stop_nodes([i])
cluster.run_cli('config', 'offline', 'prepare', edited_path, '--data-dir', cluster.get_data_directory(cluster.committee[0]), '--out', record_path, check=True)
for i in cluster.ids:
    cluster.run_cli('config', 'offline', 'install', record_path, '--data-dir', cluster.get_data_directory(i), check=True)
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.get_status(0).get('armed'))
cluster.start_masters({4: 0})
time.sleep(5)
output_kw, description = cluster.get_output_kw(0), cluster.describe_state(0)
cluster.run_client(0, 'release')
cluster.wait_for_output(0)
report_result(output_kw != 50000, description + ' without a release (expected output_kw=50000)')
