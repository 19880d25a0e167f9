#!/usr/bin/python3
"""All sites but one are backed up, and 50,000 kW are ordered. They are stopped, restored from their backups and
started, two of the five acceptors 5 s after the others. The remaining site is outside the committee, and keeps running
with the order. Nobody changes the configuration or runs `resume`.

Expected: the cluster continues with the order. No site shows a valid output below 50,000 kW.
By default, the running site's link has 300 ms of delay. --delay=0 --size=40 --budget=24 has no fault of any link.
--control starts all restored sites together.
"""
import time

from harness.cluster import Cluster
from harness.links import Network, build_link_rules
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS

ORDER_KW, DELAY_MS = 50000, get_option('delay', 300)
network = Network()
cluster = Cluster(get_option('size', 7), 1, ['--budget-per-slot', get_option('budget', 128)], clients=HTTP_OUTPUTS)
running_id = cluster.list_others(cluster.committee)[-1]
restored_ids, late_ids = cluster.list_others([running_id]), [] if IS_CONTROL else cluster.committee[:2]
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.disks.back_up_data(restored_ids)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
time.sleep(1)

cluster.kill_nodes(restored_ids)
if DELAY_MS:
    network.set_rules(build_link_rules([running_id], delay_ms=DELAY_MS))
cluster.disks.restore_data(restored_ids)
time.sleep(2)
cluster.start_nodes(i for i in restored_ids if i not in late_ids)
time.sleep(5)
cluster.start_nodes(late_ids)
time.sleep(8)
outputs_kw = [cluster.read_valid_output(i) for i in cluster.ids]
report_result(set(outputs_kw) - {None, ORDER_KW}, f'expected no valid output below {ORDER_KW} kW, got {outputs_kw}')
