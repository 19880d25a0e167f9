#!/usr/bin/python3
"""With confirmation_count 2, site X alone proposes 80,000 kW while two other sites are cut off. X and a fourth site crash.
A and B then confirm 80,000 kW, the cut heals, and A lowers. At most t = 4 are ever absent, and no disk is lost.
Expected: X and B still hold 80,000 kW (docs/policy.md#confirmation). --control lets A and B propose first, so that there is a floor."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(20, 4, ['--confirmation-count', '2'])
group = [0, 11, 15, 2]
site_a, site_b = cluster.list_others(group)[:2]
cluster.start_and_wait_for_output(0)
time.sleep(2)
firewall.isolate_nodes(group[2:])
time.sleep(2)
for site in [site_a, site_b, group[0]] if IS_CONTROL else [group[0]]:
    status = cluster.http.put_proposal(site, 80000).status
    assert status == 200 or status == 504, f'status={status}, expected a confirmation or an unknown outcome'
time.sleep(4)
cluster.kill_nodes(group[:2])
time.sleep(2)
for site in (site_a, site_b):
    assert cluster.http.put_proposal(site, 80000).status == 200
time.sleep(2)
firewall.clear_rules()
cluster.wait_for_output(80000)
time.sleep(3)
assert cluster.http.put_proposal(site_a, 0).status == 200
lowest_kw = min(cluster.modbus.list_outputs_kw(site_a, 5))
print(cluster.http.get_summary(site_a))
report_result(lowest_kw < 80000, f'expected lowest_output_kw=80000, got status={status} and lowest_output_kw={lowest_kw}')
