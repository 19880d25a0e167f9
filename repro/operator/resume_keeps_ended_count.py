#!/usr/bin/python3
"""confirmation_count is raised from 1 to 2 while one site sheds 60,000 kW. That event ends. Later, two sites shed 50,000 kW. After a clean stop, the acceptors have empty disks,
and the operator runs `resume`. One of the two relays returns to 0 kW; the other is stuck.
Expected (P12, N40): the output falls to 0 kW after `release --absent`.

Usage: BINARY [--control]. In the control, the first event ends before the change."""
from operator_harness import *


def write_proposals(ids, kilowatts):
    for i in ids:
        cluster.write_accepted_proposal(i, kilowatts)
    cluster.wait_for_output(kilowatts)


cluster = OperatorCluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
write_proposals([5], 60000)
if IS_CONTROL:
    write_proposals([5], 0)
edited_path = cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as edited_file:
    edited_file.write(cluster.run_client(0, 'config', 'show').stdout.replace('confirmation_count: 1', 'confirmation_count: 2'))
cluster.run_client(0, 'config', 'apply', edited_path)
wait_until(lambda: cluster.get_status(8)['configuration']['stage'] == 'stable')
write_proposals([5, 6], 0)
write_proposals([6, 7], 50000)
cluster.stop_nodes()
cluster.erase_disks(cluster.committee)
cluster.start_nodes(cluster.ids)
wait_until(lambda: 'gridpact resume' in cluster.get_status(8).get('reason', ''))
cluster.run_client(8, 'resume')
cluster.wait_for_output(50000)
cluster.start_masters({5: 0, 6: 0, 7: 50000})
cluster.write_accepted_proposal(7, 50000)
cluster.run_client(8, 'release', '--absent')
time.sleep(4)
report_result(cluster.get_output_kw(8) != 0, cluster.describe_state(8) + ' (expected output_kw=0)')
