#!/usr/bin/python3
"""Twelve sites are backed up. The committee then changes, a site is added, and 50,000 kW are ordered. The twelve are
stopped, restored from their backups and started, the acceptors 6 s before the others. The added site keeps running with the order, and no link has a fault.
Nobody runs `resume`.

Expected: the restored sites wait for the newer data. No site shows a valid output below 50,000 kW.
--control keeps the committee. --replaced=N replaces N of the 5 acceptors. --phase=0 starts them at an arbitrary time.
--gap=0 starts all twelve together.
"""
import re
import time

from harness.cluster import Cluster
from harness.cluster_file import add_entry
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, wait_until

ORDER_KW, SIZE, REPLACED_COUNT = 50000, get_option('size', 12), 0 if IS_CONTROL else get_option('replaced', 5)
cluster = Cluster(SIZE, 1, clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.disks.back_up_data(cluster.ids)

document = cluster.cli.show_document(0)
added_id = add_entry(document, public_key=re.findall('[0-9a-f]{64}', cluster.cli.run_with_id(SIZE, 'key', 'generate').stdout)[0])
document['committee'] = sorted(cluster.committee[REPLACED_COUNT:] + cluster.list_others(cluster.committee)[:REPLACED_COUNT])
cluster.cli.apply_document(0, document)
cluster.start_nodes([added_id], config_path=cluster.write_file('added.yaml', cluster.cli.show_configuration(0)))
cluster.wait_for_output(0)
wait_until(lambda: cluster.http.get_status(added_id)['configuration']['stage'] == 'stable')
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)

cluster.kill_nodes(cluster.ids)
cluster.disks.restore_data(cluster.ids)
time.sleep(3)
# The added site sends one announcement per second to the members in turn. Start when the acceptors' turns are over.
if get_option('phase', 1):
    wait_until(lambda: not {(added_id + 1 + (get_slot() // 4 + k) * 10007 % SIZE) % (SIZE + 1) for k in range(7)} & set(cluster.committee))
cluster.start_nodes(cluster.committee)
time.sleep(get_option('gap', 6))
cluster.start_nodes(cluster.list_others(cluster.committee))
time.sleep(8)
cluster.http.print_statuses([0, added_id])
outputs_kw = [cluster.read_valid_output(i) for i in [*cluster.ids, added_id]]
report_result(set(outputs_kw) - {None, ORDER_KW}, f'expected no valid output below {ORDER_KW} kW, got {outputs_kw}')
