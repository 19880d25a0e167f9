#!/usr/bin/python3
"""One acceptor is switched off. An order of 70,000 kW follows. The other acceptors lose their disks, and all nine start, as docs/deployment.md#lost-disks asks.
The two other controllers have run throughout, and have the order. The operator runs `resume`.
Expected: the output stays 70,000 kW, because only "an output that only missing controllers stored is lost".

Usage: BINARY [--control]. In the control, the acceptor that was off loses its disk too."""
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
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
(stale_acceptor, *other_acceptors), observer = cluster.committee, cluster.list_others(cluster.committee)[0]
time.sleep(1)
cluster.stop_nodes([stale_acceptor])
cluster.run_client(observer, 'order', 70000)
cluster.wait_for_output(70000)
time.sleep(2)
cluster.kill_nodes(other_acceptors)
cluster.erase_disks(cluster.committee if IS_CONTROL else other_acceptors)
cluster.start_nodes(cluster.committee)
time.sleep(4)
wait_until(lambda: cluster.run_client(other_acceptors[0], 'resume', check=False).returncode == 0)
wait_until(lambda: cluster.read_output(observer)[1])
time.sleep(2)
print(cluster.describe_state(observer))
output_kw = cluster.get_output_kw(observer)
report_result(output_kw != 70000, f'output_kw={output_kw} after resume (expected 70000)')
