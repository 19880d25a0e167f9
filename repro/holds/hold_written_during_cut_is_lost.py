#!/usr/bin/python3
"""Four sites cannot send to the others for 4 s, just as one of them accepts 80,000 kW. The reply is 504, but the request sheds
load after the repair. 20 other sites later request 10,000 kW. Then the site crashes.
Expected (docs/policy.md#holds: silence never restores load): the output stays at 80,000 kW. --control leaves the cut out."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.holds import put_confirmed_proposals, report_hold_after_crash
from harness.script import IS_CONTROL

cluster = Cluster(24, 4)
group = [19, 13, 12, 17]
site = group[0]
relay_sites = cluster.list_others([site])[:20]
cluster.start_and_wait_for_output(0)
time.sleep(4)
if not IS_CONTROL:
    firewall.drop_datagrams(group, cluster.list_others(group))
status = cluster.http.put_proposal(site, 80000).status
assert status in (200, 504), f'status={status}, expected 200 or 504'
time.sleep(1)
firewall.clear_rules()
cluster.wait_for_output(80000)
time.sleep(6)
print(f'status={status}')
put_confirmed_proposals(cluster, relay_sites, 10000)
time.sleep(3)
report_hold_after_crash(cluster, site, 80000)
