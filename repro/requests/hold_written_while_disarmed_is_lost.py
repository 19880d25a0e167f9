#!/usr/bin/python3
"""Five sites are cut off, which exceeds max_excluded. Another site proposes 60,000 kW below a setpoint of 80,000 kW.
It and one peer crash 5 s later, the cut heals, and the 80,000 kW end. No disk is lost.
Expected: the output stays at 60,000 kW or more (docs/guarantees.md#requests). --control cuts off only two sites."""
from harness import *

cluster = Cluster(20, 2)
group = [18, 16, 8, 4]
absent_sites, site, peer = group[:2], group[2], group[3]
observer, *other_sites = cluster.list_others(group + cluster.committee)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(2)
assert cluster.put_proposal(observer, 80000)[0] == 200
cluster.wait_for_output(80000)
time.sleep(1)
cluster.isolate_nodes(absent_sites + ([] if IS_CONTROL else other_sites[:3]))
time.sleep(3)
status = cluster.put_proposal(site, 60000)[0]
assert status == 200 or status == 504, f'status={status}, expected a confirmation or an unknown outcome'
time.sleep(5)
cluster.kill_nodes([site, peer])
time.sleep(2)
cluster.clear_rules()
cluster.wait_for_output(80000)
time.sleep(3)
assert cluster.put_proposal(observer, 0)[0] == 200
lowest_kw = min(output[0] for _, output in cluster.trace_output(observer, 5) if output)
print(f'site={site} peer={peer} absent_sites={absent_sites}', cluster.get_summary(observer))
cluster.start_nodes([site, peer])
time.sleep(5)
print('after the site has returned:', cluster.get_summary(observer))
report_result(lowest_kw < 60000, f'expected lowest_output_kw>=60000, got status={status} and lowest_output_kw={lowest_kw}')
