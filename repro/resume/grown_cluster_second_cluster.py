#!/usr/bin/python3
"""A cluster grows from 3 to 9 sites with t = 3. The 3 original sites then restart with empty disks and their installed cluster file.

Expected (G1, G12, O3): they join the running cluster or stay invalid. No slot has two outcomes, and valid outputs are equal.
--control: the cluster has 9 sites from `init` on.
"""
import glob
import shutil
import time

from harness.cluster import Cluster
from harness.cluster_file import add_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, wait_until

cluster = Cluster(9, 3, ['--zones', '9'], clients=HTTP_OUTPUTS) if IS_CONTROL else Cluster(3, 1, ['--zones', '3'], clients=HTTP_OUTPUTS)
# docs/deployment.md#install copies only cluster.yaml and cluster.key, so there are no first-start tokens.
shutil.rmtree(glob.glob(cluster.directory + '/first-start-*')[0])
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.cli.run_with_address(0, 'resume', check=False).exit_status == 0)
cluster.wait_for_output(0)
if not IS_CONTROL:
    for added_count in (1, 1, 4):
        document = cluster.cli.show_document(0)
        added_ids = [add_entry(document) for _ in range(added_count)]
        cluster.start_nodes(added_ids, config_path=cluster.write_document(document))
        cluster.cli.apply_document(0, document)
        cluster.wait_for_output(0)
    cluster.cli.apply_document(0, cluster.cli.show_document(0) | {'max_faults': 3, 'max_excluded': 4})
    cluster.http.wait_for_stage(0, 'stable')
assert cluster.http.put_proposal(8, 50000, 100000).status == 200
cluster.wait_for_output(50000)
time.sleep(2)

original_ids = [0, 1, 2]
cluster.kill_nodes(original_ids)
cluster.disks.erase_data(original_ids)
cluster.wait_for_output(50000)
time.sleep(2)
cluster.start_nodes(original_ids)
time.sleep(12)
cluster.http.print_statuses([0, 1, 2, 3, 8])
valid_outputs = {output.kilowatts for _ in range(10) for i in range(9) if (output := cluster.http.get_output(i)) and output.is_valid}
path = f'/v1/slots?from={get_slot() - 24}&to={get_slot() - 5}'
outcomes = [[(slot['state'], slot['setpoint_kw']) for slot in cluster.http.get_json(i, path)['slots']] for i in (0, 8)]
conflicts = [pair for pair in zip(*outcomes) if pair[0] != pair[1] and 'pending' not in (pair[0][0], pair[1][0])]
report_result(bool(conflicts or valid_outputs - {50000}),
              f'expected valid_outputs_kw=[50000] and conflicting_slot_count=0, got {sorted(valid_outputs)} and {len(conflicts)} of 20 {conflicts[:1]}')
