#!/usr/bin/python3
"""The policy has a minimum hold of 10 minutes. More than max_excluded sites are partitioned, so no slot is marked.
In the third slot of that outage a master writes 80,000 kW, and 500 ms later 0 kW. No controller restarts, and none
applies the rise during the outage. The partition heals after 6 s.
Expected: the output stays at 0 kW. --control sends both writes 3 s later."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset

cluster = Cluster(12, 1, ['--min-hold', '10m'])
site, *absent_sites = cluster.list_others(cluster.committee)[-4:]
# These sites have no role while others have a faster link, so every slot is still decided.
cluster.edit_cluster_file(lambda text: text + 'link_classes: {narrow: {rate_kbit_s: 512, budget_per_slot: 32}}\n')
for i in absent_sites:
    cluster.edit_cluster_file(lambda text: text.replace(f'{{id: {i},', f'{{id: {i}, link: narrow,'))
cluster.start_and_wait_for_output(0)
time.sleep(3)
sleep_until_offset(150)
firewall.isolate_nodes(absent_sites)
time.sleep(3 if IS_CONTROL else 0)
for _ in range(2):
    sleep_until_offset(150)
cluster.modbus.write_proposal(site, 80000)
time.sleep(0.5)
cluster.modbus.write_confirmed_proposal(site, 0)
time.sleep(5)
outputs = [cluster.modbus.read_output(i) for i in cluster.ids]
assert all(output and not output.kilowatts and not output.is_armed for output in outputs), f'outputs={outputs}, expected a disarmed 0 kW'
firewall.clear_rules()
cluster.wait_for_output()
highest_kw = max(cluster.modbus.list_outputs_kw(site, 8))
report_result(highest_kw, f'expected 0 kW after the outage, got {cluster.http.format_status(site)}')
