#!/usr/bin/python3
"""With confirmation_count 2, site X alone proposes 80,000 kW while two other sites are cut off. X and a fourth site crash.
A and B then confirm 80,000 kW, the cut heals, and A lowers. At most t = 4 are ever absent, and no disk is lost.
Expected: X and B still hold 80,000 kW (docs/policy.md#confirmation). --control lets A and B propose first, so that there is a floor."""
from harness import *

cluster = Cluster(20, 4, ['--confirmation-count', '2'])
group = [0, 11, 15, 2]
site_a, site_b = cluster.list_others(group)[:2]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(2)
cluster.isolate_nodes(group[2:])
time.sleep(2)
for site in [site_a, site_b, group[0]] if IS_CONTROL else [group[0]]:
    status = cluster.put_proposal(site, 80000)[0]
    assert status == 200 or status == 504, f'status={status}, expected a confirmation or an unknown outcome'
time.sleep(4)
cluster.kill_nodes(group[:2])
time.sleep(2)
for site in (site_a, site_b):
    assert cluster.put_proposal(site, 80000)[0] == 200
time.sleep(2)
cluster.clear_rules()
cluster.wait_for_output(80000)
time.sleep(3)
assert cluster.put_proposal(site_a, 0)[0] == 200
lowest_kw = min(output[0] for _, output in cluster.trace_output(site_a, 5) if output)
print(cluster.get_summary(site_a))
report_result(lowest_kw < 80000, f'expected lowest_output_kw=80000, got status={status} and lowest_output_kw={lowest_kw}')
