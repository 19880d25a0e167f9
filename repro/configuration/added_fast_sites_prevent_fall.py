#!/usr/bin/python3
"""A cluster on narrow links adds 4 running sites with fast links, while load is shed and one other site is stopped. The only request is then lowered to 0 kW.

Expected (P6, P7): the output falls, because the absent site has no hold.
--control: the added sites have the default link.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import add_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(8, 1, ['--zones', '8', '--budget-per-slot', '30'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(0, 50000, 100000).status == 200
cluster.wait_for_output(50000)
time.sleep(2)
cluster.stop_nodes([7])
document = cluster.cli.show_document(0) | {'link_classes': {'fibre': {'rate_kbit_s': 10000, 'budget_per_slot': 512}}}
added_ids = [add_entry(document, **({} if IS_CONTROL else {'link': 'fibre'})) for _ in range(4)]
cluster.start_nodes(added_ids, config_path=cluster.write_document(document))
print(cluster.cli.apply_document(0, document, check=False).text)
cluster.http.wait_for_stage(0, 'stable')
cluster.wait_for_output(50000, range(7))
assert cluster.http.put_proposal(0, 0, 100000).status == 200
has_fallen = poll_until(lambda: cluster.has_output(0, range(7)), 30)
cluster.http.print_statuses([0])
report_result(not has_fallen, f'expected (output_kw, valid)=(0, True) within 30 s, got {cluster.http.get_output(0)}')
