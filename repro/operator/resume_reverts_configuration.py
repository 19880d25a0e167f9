#!/usr/bin/python3
"""A cluster is commissioned in shadow mode, and leaves it with `config apply`. A site outside the committee holds 70,000 kW.
After a full stop the acceptors have empty disks and their installed cluster file, and the operator runs `resume`.
Expected: the cluster continues in epoch 2 with 70,000 kW, which the two other running controllers have stored.

Usage: BINARY [--control] [--enter-shadow]. In the control, the cluster file has the shadow setting of epoch 2, which only changes the depth.
With --enter-shadow, epoch 2 enters shadow mode, and equipment is expected to see 0 kW throughout."""
from operator_harness import *


def declare_narrow_links(cluster):
    """Give the sites outside the committee a narrow link, so that only acceptors coordinate. With equal links, the result depends on the first coordinator."""
    with open(cluster.config_path) as cluster_file:
        text = cluster_file.read()
    for i in cluster.list_others(cluster.committee):
        text = text.replace(f'{{id: {i},', f'{{id: {i}, link: narrow,')
    with open(cluster.config_path, 'w') as cluster_file:
        cluster_file.write(text + 'link_classes: {narrow: {rate_kbit_s: 128, budget_per_slot: 32}}\n')


is_shadow = '--enter-shadow' in sys.argv
was_shadow = is_shadow if IS_CONTROL else not is_shadow
expected_kw = 0 if is_shadow else 70000
cluster = OperatorCluster(11, 3, ['--shadow'] if was_shadow else [])
declare_narrow_links(cluster)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
acceptor, source = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
edited_path = cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as edited_file:
    edited_file.write(re.sub(r'shadow: \w+', f'shadow: {is_shadow}', cluster.run_client(acceptor, 'config', 'show').stdout).replace('depth: 2', 'depth: 3'))
cluster.run_client(acceptor, 'config', 'apply', edited_path)
wait_until(lambda: cluster.get_status(source)['configuration']['stage'] == 'stable')
cluster.write_accepted_proposal(source, 70000)
time.sleep(2)
cluster.wait_for_output(expected_kw)
cluster.stop_nodes()
cluster.erase_disks(cluster.committee)
cluster.start_nodes(cluster.ids)
time.sleep(4)
first_slot = get_slot()
start_thread(cluster.run_client, acceptor, 'resume')
changes = cluster.trace_output(source, 10)
wait_until(lambda: cluster.read_output(source)[1])
print(changes, cluster.describe_state(source), sep='\n')
wrong_ms = sum_duration(changes, lambda output: output[0] != expected_kw)
report_result(wrong_ms > 0, f'wrong_ms={wrong_ms} of 10,000 after resume with another output than {expected_kw} kW (expected 0)')
