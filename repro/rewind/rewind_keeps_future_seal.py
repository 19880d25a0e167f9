#!/usr/bin/python3
"""The cluster runs with clocks 8 h ahead. `config apply` changes the committee, and all controllers stop after the seal and before the choice.
The operator corrects the clocks and follows docs/rewind.md.
Expected (O11, O12): `rewind apply` refuses, or the cluster sheds a new request after the start.

Usage: BINARY [--control]. The control makes no change of the committee."""
import re
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread, wait_until

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=8 * 3600)
cluster.modbus.write_confirmed_proposal(6, 30000)
cluster.wait_for_output(30000)
if not IS_CONTROL:
    edited_path = cluster.write_file('edited.yaml', re.sub(r'committee: \[.*]', 'committee: [2, 3, 4, 5, 6]', cluster.cli.run_with_id(0, 'config', 'show').stdout))
    # To make the instant of the stop repeatable, requests of phase 2 (accept) are dropped.
    firewall.drop_all_datagrams(firewall.SUCCESSION_ACCEPTS)
    start_thread(lambda: cluster.cli.run_with_id(1, 'config', 'apply', edited_path, check=False))
    wait_until(firewall.count_drops)
cluster.kill_nodes(cluster.ids)
firewall.clear_rules()
time.sleep(1)
cluster.cli.prepare_rewind()
for i in cluster.ids:
    result = cluster.cli.apply_rewind(i, check=IS_CONTROL)
    if result.exit_status:
        report_result(False, f'controller {i} refuses the rewind: {result.stderr}')
cluster.start_nodes(cluster.ids)
time.sleep(4)
cluster.modbus.start_cyclic_writes({7: 50000})
time.sleep(20)
valid_count = cluster.count_valid(50000)
print(cluster.http.format_status(0), cluster.http.get_status(0)['reason'])
if valid_count == 0:
    print('resume:', cluster.cli.run_with_id(0, 'resume', check=False).stderr.strip())
    cluster.stop_nodes()
    time.sleep(1)
    cluster.cli.prepare_rewind()
    print('second rewind:', cluster.cli.apply_rewind(0, check=False).stderr.strip())
report_result(valid_count == 0, f'every directory accepted the rewind, and {valid_count} controllers shed the new request (expected 9)')
