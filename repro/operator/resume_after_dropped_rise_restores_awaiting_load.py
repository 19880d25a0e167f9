#!/usr/bin/python3
"""50,000 kW wait for a release, and `config apply` turns restore_only_on_release off. The relay of site 8 writes its usual 0 kW.
Three sites crash, which disarms the cluster. Meanwhile a request of 70,000 kW begins and ends unapplied.
The sites return, and the output stays at 50,000 kW. Later the acceptors lose their disks, and the operator runs `resume`.
Expected (CHANGELOG.md: "`resume` also keeps a wait for a release"): the output stays.

Usage: BINARY [--control]. The control leaves out the request of 70,000 kW."""
import time

from operator_harness import IS_CONTROL, OperatorCluster, report_result, wait_until

cluster = OperatorCluster(9, 1, ['--restore-only-on-release'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(8, 50000)
cluster.wait_for_output(50000)
cluster.start_masters({8: 0})
time.sleep(3)
edited_path = cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as edited_file:
    edited_file.write(cluster.run_client(0, 'config', 'show').stdout.replace('on_release: true', 'on_release: false'))
cluster.run_client(0, 'config', 'apply', edited_path)
time.sleep(6)
cluster.kill_nodes([5, 6, 7])
wait_until(lambda: not cluster.get_status(8)['armed'])
time.sleep(1)
if not IS_CONTROL:
    cluster.put_proposal(0, 70000, 8)
time.sleep(4)
cluster.start_nodes([5, 6, 7])
time.sleep(6)
cluster.wait_for_output(50000)
cluster.stop_nodes()
cluster.erase_disks(cluster.committee)
cluster.start_nodes(cluster.ids)
wait_until(lambda: 'gridpact resume' in cluster.get_status(8).get('reason', ''))
cluster.run_client(8, 'resume')
wait_until(lambda: cluster.get_status(8).get('armed'))
print(cluster.trace_output(8, 6))
report_result(cluster.get_output_kw(8) != 50000, cluster.describe_state(8) + ' without a release (expected output_kw=50000)')
