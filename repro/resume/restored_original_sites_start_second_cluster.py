#!/usr/bin/python3
"""A cluster of 3 is backed up, and grows to 9 sites with t = 3, each with its own key. 50,000 kW are ordered. The 3
original sites are then restored from their file backups, and start with their installed cluster file. No operator
command follows, and the 6 other sites keep deciding.

Expected: the restored sites join the running cluster or stay invalid. No slot has two outcomes, and valid
outputs are equal. --control takes the backups after the growth. --site-keys=0 runs on the cluster key alone.
"""
import re
import time

from harness.cluster import Cluster
from harness.cluster_file import add_entry
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot

ORDER_KW, ORIGINAL_IDS, OBSERVER = 50000, [0, 1, 2], 8
has_site_keys = get_option('site-keys', 1)
cluster = Cluster(3, 1, ['--zones', 3], clients=HTTP_OUTPUTS)
if not has_site_keys:
    cluster.edit_cluster_file(lambda text: re.sub(r' public_key: \w+,', '', text))


def generate_key_entry(i: int) -> dict[str, str]:
    return {'public_key': cluster.cli.run_with_id(i, 'key', 'generate').stdout.strip()} if has_site_keys else {}


cluster.start_and_wait_for_output(0)
time.sleep(2)
cluster.disks.back_up_data(ORIGINAL_IDS)
for new_ids in ([3], [4], [5, 6, 7, 8]):
    document = cluster.cli.show_document(0)
    for i in new_ids:
        add_entry(document, **generate_key_entry(i))
    cluster.start_nodes(new_ids, config_path=cluster.write_document(document))
    cluster.cli.apply_document(0, document)
    cluster.wait_for_output(0)
cluster.cli.apply_document(0, cluster.cli.show_document(0) | {'max_faults': 3, 'max_excluded': 4})
cluster.http.wait_for_stage(0, 'stable')
if IS_CONTROL:
    cluster.disks.back_up_data(ORIGINAL_IDS)
cluster.cli.run_with_address(OBSERVER, 'order', ORDER_KW)
cluster.modbus.write_confirmed_proposal(OBSERVER, 1000)
cluster.wait_for_output(ORDER_KW)

cluster.kill_nodes(ORIGINAL_IDS)
cluster.disks.restore_data(ORIGINAL_IDS)
time.sleep(2)
cluster.wait_for_output(ORDER_KW)
first_slot = get_slot()
cluster.start_nodes(ORIGINAL_IDS)
valid_outputs_kw = set()
while get_slot() < first_slot + 48:
    valid_outputs_kw |= {cluster.read_valid_output(i) for i in cluster.processes} - {None}
    time.sleep(0.1)
cluster.http.print_statuses([0, OBSERVER])
outcomes = [cluster.http.read_outcomes(i, first_slot, first_slot + 40).values() for i in (0, OBSERVER)]
conflicts = [pair for pair in zip(*outcomes) if pair[0] != pair[1] and 'pending' not in (pair[0][0], pair[1][0])]
report_result(conflicts or valid_outputs_kw != {ORDER_KW},
              f'expected valid_outputs_kw=[{ORDER_KW}] and no conflicting slot, got {sorted(valid_outputs_kw)} and {len(conflicts)} of 41: {conflicts[:1]}')
