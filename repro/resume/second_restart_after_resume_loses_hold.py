#!/usr/bin/python3
"""One site holds 50,000 kW. After the backups, another gets a confirmed hold of 30,000 kW. All stop. The second site keeps
its disk and stays down, the others get their backups or empty disks, and the operator runs `gridpact resume`.
The second site then starts while its outbound datagrams are lost, and restarts once more when its link is repaired.
All other masters write 0 kW. Expected: the output stays at 30,000 kW or above, and is that once the site's master has written again.
--control omits the second restart."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import set_sources
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

HIGH_SITE, LOW_SITE = 5, 6
cluster = Cluster(7, 1, ['--zones', '7'], clients=HTTP_OUTPUTS)
others = cluster.list_others([LOW_SITE])
for i in cluster.ids:
    cluster.edit_cluster_file(lambda text: set_sources(text, i, '[modbus]'))
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(HIGH_SITE, 50000)
cluster.wait_for_output(50000)
time.sleep(2)
cluster.disks.back_up_data(others)
cluster.modbus.write_confirmed_proposal(LOW_SITE, 30000)
time.sleep(2)
cluster.kill_nodes()
cluster.disks.restore_data(others)
cluster.disks.erase_data([2, 3, 4])
cluster.start_nodes(others)
time.sleep(4)
cluster.cli.run_with_address(0, 'resume')
cluster.wait_for_output(50000)

firewall.drop_datagrams([LOW_SITE], others)
cluster.start_nodes([LOW_SITE])
time.sleep(4)
if not IS_CONTROL:
    cluster.stop_nodes([LOW_SITE])
firewall.clear_rules()
if not IS_CONTROL:
    cluster.start_nodes([LOW_SITE])
cluster.wait_for_output(50000)
for i in others:
    cluster.modbus.write_confirmed_proposal(i, 0)
lowest_kw = min(cluster.modbus.list_outputs_kw(0, duration_s=5))
cluster.modbus.write_confirmed_proposal(LOW_SITE, 30000)
cluster.wait_for_output(30000)
report_result(lowest_kw < 30000, f'expected at least 30000 kW, got {lowest_kw} kW')
