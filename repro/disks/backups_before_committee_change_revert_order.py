#!/usr/bin/python3
"""Sites 5 to 8 are backed up with `cp -a`, and then become acceptors. Site 0 is switched off for maintenance.
An order of 80,000 kW is applied, and all controllers crash. The four complete backups are restored to new files.
Those sites and site 0 start 6 s before the other four, whose disks are intact.

Expected (O6, P1): the copies are recognized, so no output is valid below 80,000 kW, and all return to 80,000 kW.
--control takes the backups after the change of the committee.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

ORDER_KW, OFFLINE_ID, INTACT_IDS, RESTORED_IDS = 80000, 0, [1, 2, 3, 4], [5, 6, 7, 8]
cluster = Cluster(9, 1, ['--zones', 9], clients=HTTP_OUTPUTS)
assert cluster.committee == [0, 1, 2, 3, 4], f'committee={cluster.committee}, expected sites 0 to 4'
cluster.start_and_wait_for_output(0)
time.sleep(6)
cluster.disks.back_up_data(RESTORED_IDS)
cluster.cli.apply_document(4, cluster.cli.show_document(4) | {'committee': [4, *RESTORED_IDS]})
cluster.http.wait_for_stage(4, 'stable')
time.sleep(1)
if IS_CONTROL:
    cluster.disks.back_up_data(RESTORED_IDS)
cluster.stop_nodes([OFFLINE_ID])
cluster.cli.run_with_address(4, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
time.sleep(2)
cluster.kill_nodes()
cluster.disks.restore_data(RESTORED_IDS)
cluster.start_nodes([OFFLINE_ID, *RESTORED_IDS])
time.sleep(6)
cluster.http.print_statuses([5])
cluster.start_nodes(INTACT_IDS)
cluster.wait_for_output()
time.sleep(2)
cluster.http.print_statuses([4])
outputs_kw = [cluster.read_valid_output(i) for i in cluster.ids]
report_result(set(outputs_kw) != {ORDER_KW}, f'expected valid outputs of {ORDER_KW} kW, got outputs_kw={outputs_kw}')
