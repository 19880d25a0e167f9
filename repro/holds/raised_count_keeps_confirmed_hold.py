#!/usr/bin/python3
"""A confirmed hold keeps its confirmation count, even if the cluster has not applied it yet (docs/policy.md#changes-of-the-configuration).

While over max_excluded sites are down, one site's hold of 200000 kW is confirmed, and the operator raises confirmation_count to 2.
Once the sites return, 200000 kW must be shed. --control raises the count before the request, which must then shed nothing.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.outages import disarm_cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], 0
disarm_cluster(cluster, absent, site)
if not IS_CONTROL:
    assert cluster.http.put_proposal(site, 200000).status == 200
cluster.cli.apply_edit(site, lambda text: text.replace('confirmation_count: 1', 'confirmation_count: 2'), timeout_s=30)
if IS_CONTROL:
    assert cluster.http.put_proposal(site, 200000).status == 200
time.sleep(1)
assert cluster.modbus.read_output(site).kilowatts == 0
cluster.start_nodes(absent)
changes, expected = cluster.modbus.trace_output(site, 8), 0 if IS_CONTROL else 200000
assert changes[-1][1].is_valid, f'the output is invalid: {changes}'
report_result(changes[-1][1].kilowatts != expected, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected {expected} kW at the end')
