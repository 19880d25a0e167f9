#!/usr/bin/python3
"""The path between two controllers is cut, and one of them restarts. All controllers stay live and valid.
Expected: the output follows a third site's request down to 0 kW (docs/policy.md#holds). --control restarts without the cut."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(30, 3)
site, peer = cluster.list_others(cluster.committee)[:2]
relay_site = 0
cluster.start_and_wait_for_output(0)
time.sleep(2)
if not IS_CONTROL:
    firewall.drop_datagrams([peer], [site])
cluster.stop_nodes([site])
cluster.start_nodes([site])
cluster.wait_for_output(0)
time.sleep(3)
assert cluster.modbus.write_proposal_with_retries(relay_site, 50000) == 0
cluster.wait_for_output(50000)
for _ in range(30):
    assert cluster.modbus.write_proposal(relay_site, 0) == 0
    time.sleep(1)
summary = cluster.http.get_summary(relay_site)
print(f'site={site} peer={peer} valid_count={cluster.count_valid(summary["output_kw"])}', summary, cluster.http.get_status(site)['peer_problems'])
report_result(summary['output_kw'] != 0, f'30 s after the only request fell to 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]} unlisted={summary["unlisted"]}')
