#!/usr/bin/python3
"""Four sites are down, and an operator releases while more than max_excluded sites are absent. All but those four then return.
Expected: a later request can fall (docs/policy.md#holds). --control releases before the other sites are cut off."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL

cluster = Cluster(28, 4)
group = [27, 18, 16, 17]
relay_site, *other_sites = cluster.list_others(group + cluster.committee)
cluster.start_and_wait_for_output(0)
time.sleep(2)
cluster.kill_nodes(group)
time.sleep(3)
if IS_CONTROL:
    assert cluster.http.send_request(relay_site, 'POST', '/v1/release').status == 200
firewall.isolate_nodes(other_sites[:5])
time.sleep(11)
if not IS_CONTROL:
    assert cluster.http.send_request(relay_site, 'POST', '/v1/release').status == 200
firewall.clear_rules()
cluster.wait_for_output(0)
time.sleep(3)
assert cluster.modbus.write_proposal_with_retries(relay_site, 50000) == 0
cluster.wait_for_output(50000)
assert cluster.modbus.write_proposal(relay_site, 0) == 0
time.sleep(10)
report_output(cluster, relay_site, 0, '10 s after the only request fell to 0 kW')
