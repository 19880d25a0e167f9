#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards, and does not end a release (docs/policy.md#after-an-outage).

Under restore_only_on_release with steps, a release has lowered the output from 200000 kW to 100000 kW. While over max_excluded sites are down, a relay asks for
100000 kW for 2 s. Once the sites return, the last step never comes. --control omits that request, and --higher makes it 100001 kW.
"""
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.outages import disarm_cluster, trace_rearming
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1, ['--restore-only-on-release', '--restore-step-kw', '100000', '--restore-interval', '12s'])
cluster.start_and_wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.http.put_proposal(site, 200000).status == 200
cluster.wait_for_output(200000)
cluster.cli.run_with_address(site, 'release')
cluster.wait_for_output(100000)
time.sleep(1)
disarm_cluster(cluster, absent, site)
for kilowatts in (0,) if IS_CONTROL else (100000 + ('--higher' in sys.argv), 0):
    assert cluster.http.put_proposal(site, kilowatts).status in (200, 504)
    time.sleep(2)
changes = trace_rearming(cluster, absent, site, 20)
report_result(changes[-1][1].kilowatts != 0, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected a fall to 0 kW')
