#!/usr/bin/python3
"""A cluster in shadow mode makes two changes, one of them of max_faults. One site is stopped, the others lose their disks,
and `resume` continues in epoch 1, as documented. The operator leaves shadow mode with `config apply`, and orders 50,000 kW.
The stopped site then returns with its disk, which has the lost epoch 3.

Expected (C1, O4): the confirmed change stays in force, and no valid output is below the order.
--control gives the returning site an empty disk.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.lost_epoch import ORDER_KW, apply_change, resume_without_site
from harness.script import report_result
from harness.settings import HTTP_OUTPUTS

STOPPED_ID = 4
cluster = Cluster(5, 1, ['--zones', 5], clients=HTTP_OUTPUTS)
cluster.edit_cluster_file(lambda text: set_key(text, 'shadow', 'true'))
cluster.start_and_wait_for_output(0)
apply_change(cluster, depth=3)
apply_change(cluster, max_faults=2)
resume_without_site(cluster, STOPPED_ID)
cluster.cli.apply_edit(0, lambda text: set_key(text, 'shadow', 'false'))
cluster.http.wait_for_stage(0, 'stable')
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)

cluster.start_nodes([STOPPED_ID])
time.sleep(10)
cluster.http.print_statuses(cluster.ids)
outputs_kw = [cluster.read_valid_output(i) for i in cluster.ids]
report_result(set(outputs_kw) - {None, ORDER_KW}, f'expected no valid output below {ORDER_KW} kW, got {outputs_kw}')
