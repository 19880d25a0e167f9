#!/usr/bin/python3
"""Site 5 has a confirmed hold of 50,000 kW. After a clean stop, `config offline` raises confirmation_count from 1 to 2. The acceptors' disks are replaced
before the start, and the operator runs `resume`. Two other relays write their usual 0 kW.
Expected (P3, docs/policy.md: "Load that is already shed stays while as many sites hold it as confirmed it"): the output stays.

Usage: BINARY [--control]. The control keeps the disks."""
from operator_harness import *

cluster = OperatorCluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(5, 50000)
cluster.wait_for_output(50000)
edited_path, record_path = cluster.directory + '/edited.yaml', cluster.directory + '/record'
with open(edited_path, 'w') as edited_file:
    edited_file.write(cluster.run_client(0, 'config', 'show').stdout.replace('confirmation_count: 1', 'confirmation_count: 2'))
cluster.stop_nodes()
cluster.run_cli('config', 'offline', 'prepare', edited_path, '--data-dir', cluster.get_data_directory(0), '--out', record_path, check=True)
for i in cluster.ids:
    cluster.run_cli('config', 'offline', 'install', record_path, '--data-dir', cluster.get_data_directory(i), check=True)
cluster.erase_disks([] if IS_CONTROL else cluster.committee)
cluster.start_nodes(cluster.ids)
if not IS_CONTROL:
    wait_until(lambda: 'gridpact resume' in cluster.get_status(8).get('reason', ''))
    cluster.run_client(8, 'resume')
cluster.wait_for_output(50000)
cluster.start_masters({7: 0, 8: 0})
time.sleep(6)
report_result(cluster.get_output_kw(8) != 50000, cluster.describe_state(8) + ' (expected output_kw=50000)')
