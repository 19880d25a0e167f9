#!/usr/bin/python3
"""All three sites move to other IP addresses, one by one, and their hosts keep the old ones too. 50,000 kW are ordered.
Two sites lose their disks, and start with their installed cluster file. The third keeps running, and no link is cut.
The status at site 0 reports the wait for current disks, so the operator runs `resume` there.

Expected (O4; CHANGELOG.md: `resume` no longer ignores a running site that has moved): no valid output is below the order.
--control moves only the site that keeps running.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result, run_program
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

ORDER_KW, SURVIVOR, LOST_IDS, ADDRESS_OVERLAP_S = 50000, 2, [0, 1], 12
for address in ('10.1.0.1/32', '10.2.0.1/32'):
    run_program('ip', 'address', 'add', address, 'dev', 'lo')
cluster = Cluster(3, 1, ['--zones', 3], clients=HTTP_OUTPUTS)
cluster.edit_cluster_file(lambda text: text.replace('127.0.0.1:', '10.1.0.1:'))
cluster.start_and_wait_for_output(0)
for i in [SURVIVOR] if IS_CONTROL else cluster.ids:
    document = cluster.cli.show_document(0)
    document['controllers'][i]['address'] = document['controllers'][i]['address'].replace('10.1.', '10.2.')
    cluster.cli.apply_document(0, document)
    cluster.http.wait_for_stage(0, 'stable')
cluster.cli.run_with_address(0, 'order', ORDER_KW)
time.sleep(ADDRESS_OVERLAP_S)
cluster.wait_for_output(ORDER_KW)

cluster.kill_nodes(LOST_IDS)
cluster.disks.erase_data(LOST_IDS)
cluster.start_nodes(LOST_IDS)
if not poll_until(lambda: cluster.has_output(ORDER_KW), 10):
    print(cluster.cli.run_with_address(0, 'resume', check=False).text)
time.sleep(6)
outputs_kw = [cluster.read_valid_output(i) for i in cluster.ids]
report_result(set(outputs_kw) - {None, ORDER_KW}, f'expected no valid output below {ORDER_KW} kW, got {outputs_kw}')
