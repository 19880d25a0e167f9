#!/usr/bin/python3
"""A cluster of 12 raises t from 1 to 4. Four of its first acceptors then restart with empty disks and their installed cluster file, and are cut off for 6 s.

Expected (G1, G12): they stay invalid until they reach the others. No slot has two outcomes.
--control: the cluster has t = 4 from `init` on.
"""
import glob
from harness import *

cluster = Cluster(12, 4 if IS_CONTROL else 1)
# docs/deployment.md#install copies only cluster.yaml and cluster.key, so there are no first-start tokens.
shutil.rmtree(glob.glob(cluster.directory + '/first-start-*')[0])
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.run_command('resume', cluster.get_address_flag(0))[0] == 0)
cluster.wait_for_output(0)
if not IS_CONTROL:
    cluster.apply_configuration(0, cluster.show_configuration(0) | {'max_faults': 4, 'max_excluded': 5})
    cluster.wait_until_stable(0)
lost_ids = cluster.committee[:4]
observer = max(set(cluster.ids) - set(lost_ids))
assert cluster.put_proposal(observer, 50000)[0] == 200
cluster.wait_for_output(50000)
time.sleep(2)

cluster.kill_nodes(lost_ids)
cluster.erase_disks(lost_ids)
cluster.isolate_nodes(lost_ids)
cluster.start_nodes(lost_ids)
time.sleep(6)
cluster.print_statuses([lost_ids[0], observer])
valid_outputs = {output[0] for i in cluster.ids if (output := cluster.read_output(i)) and output[1]}
path = f'/v1/slots?from={get_slot() - 11}&to={get_slot() - 2}'
cluster.clear_rules()
time.sleep(6)
cluster.print_statuses([lost_ids[0], observer])
outcomes = [[(slot['state'], slot['setpoint_kw']) for slot in cluster.get_json(i, path)['slots']] for i in (lost_ids[0], observer)]
conflicts = [pair for pair in zip(*outcomes) if pair[0] != pair[1] and 'pending' not in (pair[0][0], pair[1][0])]
report_result(bool(conflicts or valid_outputs - {50000}),
              f'expected valid_outputs_kw=[50000] and conflicting_slot_count=0, got {sorted(valid_outputs)} and {len(conflicts)} of 10 {conflicts[:1]}')
