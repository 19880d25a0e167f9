#!/usr/bin/python3
"""A new cluster starts with one site not yet running, while a relay already asks for 50,000 kW. The relay then writes 0.
Expected: the output falls to 0 kW, because the missing site has never had a hold (docs/policy.md#holds). --control asks 3 s later."""
import time

from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL
from harness.timing import wait_until

cluster = Cluster(16, 2)
missing, relay_site = cluster.list_others(cluster.committee)[:2]
cluster.start_nodes(cluster.list_others([missing]))
if IS_CONTROL:
    cluster.wait_for_output(0)
    time.sleep(3)
wait_until(lambda: cluster.modbus.write_proposal(relay_site, 50000) == 0 and cluster.count_valid(50000) == len(cluster.processes))
time.sleep(3)
for _ in range(15):
    assert cluster.modbus.write_proposal(relay_site, 0) == 0
    time.sleep(1)
report_output(cluster, relay_site, 0, '15 s after the only request fell to 0 kW')
