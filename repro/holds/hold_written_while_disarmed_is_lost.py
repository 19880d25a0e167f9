#!/usr/bin/python3
"""Five sites are cut off, which exceeds max_excluded. Another site proposes 60,000 kW below a setpoint of 80,000 kW.
It and one peer crash 5 s later, the cut heals, and the 80,000 kW end. No disk is lost.
Expected: the output stays at 60,000 kW or more (docs/guarantees.md#requests). --control cuts off only two sites."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(20, 2)
group = [18, 16, 8, 4]
absent_sites, site, peer = group[:2], group[2], group[3]
observer, *other_sites = cluster.list_others(group + cluster.committee)
cluster.start_and_wait_for_output(0)
time.sleep(2)
assert cluster.http.put_proposal(observer, 80000).status == 200
cluster.wait_for_output(80000)
time.sleep(1)
firewall.isolate_nodes(absent_sites + ([] if IS_CONTROL else other_sites[:3]))
time.sleep(3)
status = cluster.http.put_proposal(site, 60000).status
assert status == 200 or status == 504, f'status={status}, expected a confirmation or an unknown outcome'
time.sleep(5)
cluster.kill_nodes([site, peer])
time.sleep(2)
firewall.clear_rules()
cluster.wait_for_output(80000)
time.sleep(3)
assert cluster.http.put_proposal(observer, 0).status == 200
lowest_kw = min(cluster.modbus.list_outputs_kw(observer, 5))
print(f'site={site} peer={peer} absent_sites={absent_sites}', cluster.http.get_summary(observer))
cluster.start_nodes([site, peer])
time.sleep(5)
print('after the site has returned:', cluster.http.get_summary(observer))
report_result(lowest_kw < 60000, f'expected lowest_output_kw>=60000, got status={status} and lowest_output_kw={lowest_kw}')
