#!/usr/bin/python3
"""A confirmed hold keeps its confirmation count, even if the cluster has not applied it yet (docs/policy.md#changes-of-the-configuration).

While over max_excluded sites are down, one site's hold of 200000 kW is confirmed, and the operator raises confirmation_count to 2.
Once the sites return, 200000 kW must be shed. --control raises the count before the request, which must then shed nothing.
"""
import time
from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], 0
cluster.kill_nodes(absent)
time.sleep(3)
assert not cluster.read_output(site)[2], 'the cluster is still armed'
if not IS_CONTROL:
    assert cluster.put_proposal(site, 200000)[0] == 200
status, text = cluster.apply_configuration(site, lambda text: text.replace('confirmation_count: 1', 'confirmation_count: 2'), 30)
assert status == 0, text
if IS_CONTROL:
    assert cluster.put_proposal(site, 200000)[0] == 200
time.sleep(1)
assert cluster.read_output(site)[0] == 0
cluster.start_nodes(absent)
changes, expected = cluster.trace_output(site, 8), 0 if IS_CONTROL else 200000
assert changes[-1][1][1], f'the output is invalid: {changes}'
report_result(changes[-1][1][0] != expected, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected {expected} kW at the end')
