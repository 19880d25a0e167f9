#!/usr/bin/python3
"""Four sites cannot send to the others for 4 s, just as one of them accepts 80,000 kW. The reply is 504, but the request sheds
load after the repair. 20 other sites later request 10,000 kW. Then the site crashes.
Expected (docs/policy.md#holds: silence never restores load): the output stays at 80,000 kW. --control leaves the cut out."""
from harness import *

cluster = Cluster(24, 4)
group = [19, 13, 12, 17]
site = group[0]
relay_sites = cluster.list_others([site])[:20]


def write_confirmed_proposals(sites, kilowatts):
    for thread in [start_thread(wait_until, lambda i=i: cluster.put_proposal(i, kilowatts)[0] == 200) for i in sites]:
        thread.join()


cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(4)
if not IS_CONTROL:
    cluster.drop_datagrams(group, cluster.list_others(group))
status = cluster.put_proposal(site, 80000)[0]
assert status in (200, 504), f'status={status}, expected 200 or 504'
time.sleep(1)
cluster.clear_rules()
cluster.wait_for_output(80000)
time.sleep(6)
print(f'status={status}')
write_confirmed_proposals(relay_sites, 10000)
time.sleep(3)
cluster.wait_for_output(80000)
cluster.kill_nodes([site])
changes = cluster.trace_output(0, 8)
print(changes, cluster.get_summary(0))
lowest_kw = min(output[0] for _, output in changes if output)
report_result(lowest_kw < 80000, f'after the crash of site={site}: expected output_kw=80000, got output_kw={lowest_kw}')
