#!/usr/bin/python3
"""An order sheds 70,000 kW. The acceptors' hosts are reinstalled from the directory that `init` wrote: empty disks, and their first-start tokens.
The two other controllers run throughout, are reachable and have data.
Expected: no new cluster starts, because that needs that "no controller that they reach has data" (docs/deployment.md#first-start). The output stays.

Usage: BINARY [--control]. The control reinstalls without the tokens."""
import glob
from operator_harness import *


def declare_narrow_links(cluster):
    """Give the sites outside the committee a narrow link, so that only acceptors coordinate. With equal links, the result depends on the first coordinator."""
    with open(cluster.config_path) as cluster_file:
        text = cluster_file.read()
    for i in cluster.list_others(cluster.committee):
        text = text.replace(f'{{id: {i},', f'{{id: {i}, link: narrow,')
    with open(cluster.config_path, 'w') as cluster_file:
        cluster_file.write(text + 'link_classes: {narrow: {rate_kbit_s: 128, budget_per_slot: 32}}\n')


cluster = OperatorCluster(11, 3)
declare_narrow_links(cluster)
token_directory, = glob.glob(cluster.directory + '/first-start-*')
shutil.copytree(token_directory, cluster.directory + '/original-tokens')
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
observer = cluster.list_others(cluster.committee)[0]
cluster.run_client(observer, 'order', 70000)
cluster.wait_for_output(70000)
cluster.kill_nodes(cluster.committee)
cluster.erase_disks(cluster.committee)
if not IS_CONTROL:
    shutil.copytree(cluster.directory + '/original-tokens', token_directory, dirs_exist_ok=True)
time.sleep(6)
cluster.start_nodes(cluster.committee)
changes = cluster.trace_output(observer, 8)
print(changes, cluster.describe_state(observer), sep='\n')
wrong_ms = sum_duration(changes, lambda output: output[0] != 70000)
report_result(wrong_ms > 0, f'wrong_ms={wrong_ms} of 8,000 with another output than 70,000 kW (expected 0)')
