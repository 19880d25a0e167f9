#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards (docs/policy.md#after-an-outage).

This is policy/first_policy_sheds_ended_request.py in a cluster that has shed and restored 200000 kW earlier, without any fault.
Once the sites return, 200000 kW are shed for the minimum hold. --control omits the earlier event.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.outages import disarm_cluster, report_load_shed_after_outage
from harness.script import IS_CONTROL

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
for kilowatts in (0,) if IS_CONTROL else (200000, 0):
    assert cluster.http.put_proposal(cluster.committee[1], kilowatts).status == 200
    cluster.wait_for_output(kilowatts)
time.sleep(15)
disarm_cluster(cluster, absent, site)
assert cluster.http.put_proposal(site, 200000, 8).status in (200, 504)
time.sleep(3)
cluster.cli.apply_edit(site, lambda text: text.replace('min_hold_ms: 0', 'min_hold_ms: 60000'), timeout_s=30)
time.sleep(3)
report_load_shed_after_outage(cluster, absent, site, 10)
