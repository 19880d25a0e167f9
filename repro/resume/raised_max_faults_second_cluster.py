#!/usr/bin/python3
"""A cluster of 12 raises t from 1 to 4. Four of its first acceptors then restart with empty disks and their installed cluster file, and are cut off for 6 s.

Expected (G1, G12): they stay invalid until they reach the others. No slot has two outcomes.
--control: the cluster has t = 4 from `init` on.
"""
import glob
import shutil
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, wait_until

cluster = Cluster(12, 4 if IS_CONTROL else 1, ['--zones', '12'], clients=HTTP_OUTPUTS)
# docs/deployment.md#install copies only cluster.yaml and cluster.key, so there are no first-start tokens.
shutil.rmtree(glob.glob(cluster.directory + '/first-start-*')[0])
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.cli.run_with_address(0, 'resume', check=False).exit_status == 0)
cluster.wait_for_output(0)
if not IS_CONTROL:
    cluster.cli.apply_document(0, cluster.cli.show_document(0) | {'max_faults': 4, 'max_excluded': 5})
    cluster.http.wait_for_stage(0, 'stable')
lost_ids = cluster.committee[:4]
observer = max(set(cluster.ids) - set(lost_ids))
assert cluster.http.put_proposal(observer, 50000, 100000).status == 200
cluster.wait_for_output(50000)
time.sleep(2)

cluster.kill_nodes(lost_ids)
cluster.disks.erase_data(lost_ids)
firewall.isolate_nodes(lost_ids)
cluster.start_nodes(lost_ids)
time.sleep(6)
cluster.http.print_statuses([lost_ids[0], observer])
valid_outputs = {output.kilowatts for i in cluster.ids if (output := cluster.http.get_output(i)) and output.is_valid}
path = f'/v1/slots?from={get_slot() - 11}&to={get_slot() - 2}'
firewall.clear_rules()
time.sleep(6)
cluster.http.print_statuses([lost_ids[0], observer])
outcomes = [[(slot['state'], slot['setpoint_kw']) for slot in cluster.http.get_json(i, path)['slots']] for i in (lost_ids[0], observer)]
conflicts = [pair for pair in zip(*outcomes) if pair[0] != pair[1] and 'pending' not in (pair[0][0], pair[1][0])]
report_result(bool(conflicts or valid_outputs - {50000}),
              f'expected valid_outputs_kw=[50000] and conflicting_slot_count=0, got {sorted(valid_outputs)} and {len(conflicts)} of 10 {conflicts[:1]}')
