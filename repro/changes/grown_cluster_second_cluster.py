#!/usr/bin/python3
"""A cluster grows from 3 to 9 sites with t = 3. The 3 original sites then restart with empty disks and their installed cluster file.

Expected (G1, G12, O3): they join the running cluster or stay invalid. No slot has two outcomes, and valid outputs are equal.
--control: the cluster has 9 sites from `init` on.
"""
import glob
from harness import *

cluster = Cluster(9, 3) if IS_CONTROL else Cluster(3, 1)
# docs/deployment.md#install copies only cluster.yaml and cluster.key, so there are no first-start tokens.
shutil.rmtree(glob.glob(cluster.directory + '/first-start-*')[0])
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.run_command('resume', cluster.get_address_flag(0))[0] == 0)
cluster.wait_for_output(0)
if not IS_CONTROL:
    for added_count in (1, 1, 4):
        document = cluster.show_configuration(0)
        added_ids = [add_entry(document) for _ in range(added_count)]
        cluster.start_nodes(added_ids, cluster.write_cluster_file(document))
        cluster.apply_configuration(0, document)
        cluster.wait_for_output(0)
    cluster.apply_configuration(0, cluster.show_configuration(0) | {'max_faults': 3, 'max_excluded': 4})
    cluster.wait_until_stable(0)
assert cluster.put_proposal(8, 50000)[0] == 200
cluster.wait_for_output(50000)
time.sleep(2)

original_ids = [0, 1, 2]
cluster.kill_nodes(original_ids)
cluster.erase_disks(original_ids)
cluster.wait_for_output(50000)
time.sleep(2)
cluster.start_nodes(original_ids)
time.sleep(12)
cluster.print_statuses([0, 1, 2, 3, 8])
valid_outputs = {output[0] for _ in range(10) for i in range(9) if (output := cluster.read_output(i)) and output[1]}
path = f'/v1/slots?from={get_slot() - 24}&to={get_slot() - 5}'
outcomes = [[(slot['state'], slot['setpoint_kw']) for slot in cluster.get_json(i, path)['slots']] for i in (0, 8)]
conflicts = [pair for pair in zip(*outcomes) if pair[0] != pair[1] and 'pending' not in (pair[0][0], pair[1][0])]
report_result(bool(conflicts or valid_outputs - {50000}),
              f'expected valid_outputs_kw=[50000] and conflicting_slot_count=0, got {sorted(valid_outputs)} and {len(conflicts)} of 20 {conflicts[:1]}')
