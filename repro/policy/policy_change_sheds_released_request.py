#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards, and a change of the configuration
leaves the output at what equipment last saw (docs/policy.md).

While over max_excluded sites are down, a request is made and released, and restore_interval_ms changes. Once the sites return,
150000 kW are shed, and stay shed. --control changes depth instead.
"""
import re
import time

from harness.cluster import Cluster
from harness.scenarios.outages import disarm_cluster, report_load_shed_after_outage
from harness.script import IS_CONTROL

cluster = Cluster(9, 1, ['--restore-step-kw', '50000', '--restore-interval', '2s'])
cluster.start_and_wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert len(absent) == 3 and re.search(r'max_excluded: 2\b', cluster.read_cluster_file())
disarm_cluster(cluster, absent, site)
assert cluster.http.put_proposal(site, 200000).status in (200, 504)
time.sleep(1)
assert cluster.http.send_request(site, 'POST', '/v1/release').status == 200
edit = ('depth: 2', 'depth: 3') if IS_CONTROL else ('restore_interval_ms: 2000', 'restore_interval_ms: 1000')
cluster.cli.apply_edit(site, lambda text: text.replace(*edit), timeout_s=30)
time.sleep(1)
report_load_shed_after_outage(cluster, absent, site, 12)
