#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards, and a change of the configuration
leaves the output at what equipment last saw (docs/policy.md).

While over max_excluded sites are down, a request of 2 s begins and ends, and a cluster without a restoration policy gets a min_hold_ms.
Once the sites return, 200000 kW are shed for that minimum hold. --control changes depth instead.
"""
import re
import time

from harness.cluster import Cluster
from harness.scenarios.outages import disarm_cluster, report_load_shed_after_outage
from harness.script import IS_CONTROL

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.http.put_proposal(cluster.committee[1], 0).status == 200
assert len(absent) == 3 and re.search(r'max_excluded: 2\b', cluster.read_cluster_file())
disarm_cluster(cluster, absent, site)
assert cluster.http.put_proposal(site, 200000, 8).status in (200, 504)
time.sleep(3)
edit = ('depth: 2', 'depth: 3') if IS_CONTROL else ('min_hold_ms: 0', 'min_hold_ms: 60000')
cluster.cli.apply_edit(site, lambda text: text.replace(*edit), timeout_s=30)
time.sleep(1)
report_load_shed_after_outage(cluster, absent, site, 12)
