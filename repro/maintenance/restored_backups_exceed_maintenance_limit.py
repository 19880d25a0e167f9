#!/usr/bin/python3
"""Three of seven sites (max_excluded: 2) are backed up in turn during their maintenance, and put back into service.
Later, one at a time, each is restored from its backup. 70,000 kW are ordered.

Expected (C10, C11): at most max_excluded sites are in maintenance, and the reply to the order names each that does not shed.
--control takes each backup after `maintenance off`.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

RESTORED_IDS, MAX_EXCLUDED, ORDER_KW = [4, 5, 6], 2, 70000
cluster = Cluster(7, 1, ['--zones', 7, '--sheddable-kw', 20000], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
for i in RESTORED_IDS:
    cluster.cli.run_with_address(i, 'maintenance', 'on')
    time.sleep(1)
    cluster.disks.back_up_data([i])
    cluster.cli.run_with_address(i, 'maintenance', 'off')
    cluster.wait_for_output(0)
    if IS_CONTROL:
        time.sleep(1)
        cluster.disks.back_up_data([i])
for i in RESTORED_IDS:
    cluster.stop_nodes([i])
    cluster.disks.restore_data([i])
    cluster.start_nodes([i])
    time.sleep(3)
reply = cluster.cli.run_with_address(0, 'order', ORDER_KW).text
time.sleep(2)
maintenance_ids = [i for i in cluster.ids if 'maintenance' in cluster.http.get_status(i)['reason']]
unnamed_ids = [i for i in cluster.ids if cluster.http.get_output_kw(i) != ORDER_KW and f'controller-{i}' not in reply]
print(reply)
report_result(len(maintenance_ids) > MAX_EXCLUDED or unnamed_ids,
              f'expected at most {MAX_EXCLUDED} sites in maintenance, got maintenance_ids={maintenance_ids}; '
              f'unnamed_ids={unnamed_ids} shed nothing, and are missing from the reply')
