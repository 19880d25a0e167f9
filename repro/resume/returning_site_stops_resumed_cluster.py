#!/usr/bin/python3
"""A cluster changes max_faults in epoch 2. One site is stopped, the others lose their disks, and `resume` continues in epoch 1,
as documented. The operator makes another change, which is epoch 2 again, and orders 50,000 kW. The stopped site returns with its disk.

Expected (G21, T2, T4): only that site is fenced. At the latest, service returns when it is stopped again.
--control gives the returning site an empty disk.
"""
import time

from harness.cluster import Cluster
from harness.lost_epoch import ORDER_KW, apply_change, resume_without_site
from harness.script import report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

STOPPED_ID = 6
cluster = Cluster(7, 1, ['--zones', 7], clients=HTTP_OUTPUTS)
other_ids = cluster.list_others([STOPPED_ID])
cluster.start_and_wait_for_output(0)
apply_change(cluster, max_faults=2)
resume_without_site(cluster, STOPPED_ID)
apply_change(cluster, depth=3)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)

cluster.start_nodes([STOPPED_ID])
time.sleep(5)
results = {'with the site': poll_until(lambda: cluster.has_output(ORDER_KW, other_ids), 10)}
cluster.stop_nodes([STOPPED_ID])
results['after its stop'] = poll_until(lambda: cluster.has_output(ORDER_KW), 15)
cluster.http.print_statuses([0])
cluster.stop_nodes()
cluster.start_nodes(other_ids)
results['after a restart of the others'] = poll_until(lambda: cluster.has_output(ORDER_KW), 15)
report_result(not all(results.values()), f'expected valid outputs at the 6 other sites, got {results}')
