#!/usr/bin/python3
"""A cluster on narrow links adds 4 running sites with fast links, while load is shed and one other site is stopped. The only request is then lowered to 0 kW.

Expected (P6, P7): the output falls, because the absent site has no hold.
--control: the added sites have the default link.
"""
from harness import *

cluster = Cluster(8, 1, ['--budget-per-slot', '30'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.put_proposal(0, 50000)[0] == 200
cluster.wait_for_output(50000)
time.sleep(2)
cluster.kill_nodes([7], signal.SIGTERM)
document = cluster.show_configuration(0) | {'link_classes': {'fibre': {'rate_kbit_s': 10000, 'budget_per_slot': 512}}}
added_ids = [add_entry(document, **({} if IS_CONTROL else {'link': 'fibre'})) for _ in range(4)]
cluster.start_nodes(added_ids, cluster.write_cluster_file(document))
print(cluster.try_configuration(0, document)[1])
cluster.wait_until_stable(0)
cluster.wait_for_output(50000, range(7))
assert cluster.put_proposal(0, 0)[0] == 200
has_fallen = poll_until(lambda: cluster.has_output(0, range(7)), 30)
cluster.print_statuses([0])
report_result(not has_fallen, f'expected (output_kw, valid)=(0, True) within 30 s, got {cluster.read_output(0)}')
