#!/usr/bin/python3
"""The cluster runs with clocks 8 h ahead. `config apply` changes the committee, and all controllers stop after the seal and before the choice.
The operator corrects the clocks and follows docs/rewind.md.
Expected (O11, O12): `rewind apply` refuses, or the cluster sheds a new request after the start.

Usage: BINARY [--control]. The control makes no change of the committee."""
from operator_harness import *

SUCCESSION_KIND = 28

cluster = OperatorCluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, 8 * 3600)
cluster.write_accepted_proposal(6, 30000)
cluster.wait_for_output(30000)
if not IS_CONTROL:
    edited_path = cluster.directory + '/edited.yaml'
    with open(edited_path, 'w') as edited_file:
        edited_file.write(re.sub(r'committee: \[.*]', 'committee: [2, 3, 4, 5, 6]', cluster.run_client(0, 'config', 'show').stdout))
    # To make the instant of the stop repeatable, requests of phase 2 (accept) are dropped.
    run_nft(f'add rule inet probe input meta l4proto udp @th,67,5 {SUCCESSION_KIND} @th,104,24 0x020002 counter drop')
    start_thread(lambda: cluster.run_client(1, 'config', 'apply', edited_path, check=False))
    wait_until(cluster.count_drops)
cluster.kill_nodes(cluster.ids)
cluster.clear_rules()
time.sleep(1)
cluster.run_cli('rewind', 'prepare', '--config', cluster.config_path, check=True)
for i in cluster.ids:
    result = cluster.run_client(i, 'rewind', 'apply', '--data-dir', cluster.get_data_directory(i), check=IS_CONTROL)
    if result.returncode:
        report_result(False, f'controller {i} refuses the rewind: {result.stderr}')
cluster.start_nodes(cluster.ids)
time.sleep(4)
cluster.start_masters({7: 50000})
time.sleep(20)
valid_count = cluster.count_valid(50000)
print(cluster.describe_state(0), cluster.get_status(0)['reason'])
if valid_count == 0:
    print('resume:', cluster.run_client(0, 'resume', check=False).stderr.strip())
    cluster.stop_nodes()
    time.sleep(1)
    cluster.run_cli('rewind', 'prepare', '--config', cluster.config_path, check=True)
    print('second rewind:', cluster.run_client(0, 'rewind', 'apply', '--data-dir', cluster.get_data_directory(0), check=False).stderr.strip())
report_result(valid_count == 0, f'every directory accepted the rewind, and {valid_count} controllers shed the new request (expected 9)')
