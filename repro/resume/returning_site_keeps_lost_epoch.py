#!/usr/bin/python3
"""Epoch 2 starts shadow mode. One site is stopped, the others lose their disks, and `resume` continues in epoch 1.
A new epoch 2 changes the depth, 50,000 kW are shed in it, and epoch 3 follows. The stopped site then returns with its disk.

Expected: the site names the remedy for a lost epoch, or reports the cluster's epoch 2 and its slots like the others.
--control gives the returning site an empty disk.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.lost_epoch import ORDER_KW, apply_change, resume_without_site
from harness.script import report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, poll_until

STOPPED_ID = 4
cluster = Cluster(5, 1, ['--zones', 5, '--sheddable-kw', 20000], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.cli.apply_edit(0, lambda text: set_key(text, 'shadow', 'true'))
cluster.http.wait_for_stage(0, 'stable')
resume_without_site(cluster, STOPPED_ID)
apply_change(cluster, depth=3)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
event_slot = get_slot()
time.sleep(3)
apply_change(cluster, depth=2)

cluster.start_nodes([STOPPED_ID])
poll_until(lambda: cluster.has_output(ORDER_KW), 10)
time.sleep(10)
cluster.http.print_statuses([STOPPED_ID])
if 'empty data directory' in (cluster.http.get_status(STOPPED_ID).get('reason') or ''):
    report_result(False, 'the returning site names the remedy')
shadow_flags = ['shadow: true' in cluster.http.get_json(i, '/v1/configuration?epoch=2').get('cluster_file', '') for i in cluster.ids]
for i in (0, STOPPED_ID):
    print(cluster.cli.run_with_address(i, 'config', 'log').text, cluster.http.get_json(i, f'/v1/slots/{event_slot}'), sep='\n')
print(cluster.cli.read_report(event_slot - 8, event_slot + 8)[0].text)
report_result(any(shadow_flags), f'expected shadow=False in epoch 2 at each site, got {shadow_flags}')
