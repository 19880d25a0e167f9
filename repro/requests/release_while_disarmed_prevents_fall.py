#!/usr/bin/python3
"""Four sites are down, and an operator releases while more than max_excluded sites are absent. All but those four then return.
Expected: a later request can fall (docs/policy.md#holds). --control releases before the other sites are cut off."""
from harness import *

cluster = Cluster(28, 4)
group = [27, 18, 16, 17]
relay_site, *other_sites = cluster.list_others(group + cluster.committee)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(2)
cluster.kill_nodes(group)
time.sleep(3)
if IS_CONTROL:
    assert cluster.send_request(relay_site, 'POST', '/v1/release')[0] == 200
cluster.isolate_nodes(other_sites[:5])
time.sleep(11)
if not IS_CONTROL:
    assert cluster.send_request(relay_site, 'POST', '/v1/release')[0] == 200
cluster.clear_rules()
cluster.wait_for_output(0)
time.sleep(3)
assert cluster.write_proposal_with_retries(relay_site, 50000) == 0
cluster.wait_for_output(50000)
assert cluster.write_proposal(relay_site, 0) == 0
time.sleep(10)
summary = cluster.get_summary(relay_site)
print(summary)
report_result(summary['output_kw'] != 0, f'10 s after the only request fell to 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]}')
