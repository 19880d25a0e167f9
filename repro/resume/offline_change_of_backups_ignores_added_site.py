#!/usr/bin/python3
"""A cluster of 5 on the cluster key alone is backed up, and adds a site as epoch 2. 50,000 kW are ordered. The 5 first sites
are restored, and get an offline change, which is another epoch 2. The added site keeps running with the order.

Expected (O6, C9): no site shows a valid output below 50,000 kW. --control omits the offline change.
"""
import re
import time

from harness.cluster import Cluster
from harness.cluster_file import add_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

ORDER_KW = 50000
cluster = Cluster(5, 1, ['--zones', 5], clients=HTTP_OUTPUTS)
cluster.edit_cluster_file(lambda text: re.sub(r' public_key: \w+,', '', text))
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.disks.back_up_data(cluster.ids)
document = cluster.cli.show_document(0)
offline_path = cluster.write_document(document | {'depth': 3})
cluster.start_nodes([add_entry(document)], config_path=cluster.write_document(document))
cluster.cli.apply_document(0, document)
cluster.wait_for_output(0)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)

cluster.kill_nodes(cluster.ids)
cluster.disks.restore_data(cluster.ids)
if not IS_CONTROL:
    cluster.cli.apply_offline(0, offline_path)
cluster.start_nodes(cluster.ids)
time.sleep(10)
cluster.http.print_statuses([0])
outputs_kw = {i: cluster.read_valid_output(i) for i in sorted(cluster.processes)}
report_result(set(outputs_kw.values()) - {None, ORDER_KW}, f'expected no valid output below {ORDER_KW} kW, got {outputs_kw}')
