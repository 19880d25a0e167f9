#!/usr/bin/python3
"""Load "that was waiting for a release keeps waiting for it" under another policy (docs/policy.md#changes-of-the-configuration).

200000 kW wait for a release. While over max_excluded sites are down, the relay asks for its 200000 kW again for 2 s. Then restore_only_on_release is turned off.
Once the sites return, all load is restored without a release. --control omits that request, and --higher makes it 200001 kW.
"""
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.outages import disarm_cluster, trace_rearming
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1, ['--restore-only-on-release'])
cluster.start_and_wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.http.put_proposal(site, 200000).status == 200
cluster.wait_for_output(200000)
assert cluster.http.put_proposal(site, 0).status == 200
time.sleep(3)
disarm_cluster(cluster, absent, site)
for kilowatts in () if IS_CONTROL else (200000 + ('--higher' in sys.argv), 0):
    assert cluster.http.put_proposal(site, kilowatts).status in (200, 504)
    time.sleep(2)
cluster.cli.apply_edit(site, lambda text: text.replace('restore_only_on_release: true', 'restore_only_on_release: false'), timeout_s=30)
changes = trace_rearming(cluster, absent, site, 8)
report_result(changes[-1][1].kilowatts != 200000, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 200000 kW throughout')
