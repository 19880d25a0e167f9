#!/usr/bin/python3
"""Two replicas of a site are down, and the site restarts at 0 kW. While another site sheds load, the site's source requests 30,000 kW and withdraws that
(both 504); the third replica stores both writes. The site crashes and the two replicas return, so one controller is down and no disk is lost.
Expected (docs/policy.md#holds: a wait "lasts until three of them run with their disks"): the output follows the other site to 0 kW.
--control leaves the site's restart out."""
from harness import *

cluster = Cluster(16, 4)
group = min(compute_replica_groups(cluster.ids).values(), key=lambda group: len(set(group) & set(cluster.committee)))
site, other_site = group[0], cluster.list_others(group)[0]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
cluster.kill_nodes(group[1:3])
if not IS_CONTROL:
    cluster.kill_nodes([site])
    cluster.start_nodes([site])
time.sleep(4)
wait_until(lambda: cluster.put_proposal(other_site, 50000)[0] == 200)
cluster.wait_for_output(50000)
statuses = [cluster.put_proposal(site, 30000)[0]]
time.sleep(3)
statuses.append(cluster.send_request(site, 'DELETE', '/v1/proposal')[0])
time.sleep(3)
assert statuses == [504, 504], f'statuses={statuses}, expected 504 twice'
cluster.kill_nodes([site])
cluster.start_nodes(group[1:3])
cluster.wait_for_output(50000)
time.sleep(4)
wait_until(lambda: cluster.put_proposal(other_site, 0)[0] == 200)
time.sleep(12)
summary = cluster.get_summary(other_site)
print(f'group={group}', summary)
report_result(summary['output_kw'] != 0, f'12 s after the last request fell to 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]}')
