#!/usr/bin/python3
"""A fall is at most one step in each interval, also after an outage (docs/policy.md#restoration).

While over max_excluded sites are down, a timed order of 300000 kW expires, and a cluster without a restoration policy gets steps of 50000 kW.
Once the sites return, all load is restored at once. --control changes the policy before the order expires.
"""
import time
from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.send_request(site, 'PUT', '/v1/order', {'setpoint_kw': 300000, 'slot_count': 28})[0] == 200
cluster.kill_nodes(absent)
time.sleep(2 if IS_CONTROL else 8)
status, text = cluster.apply_configuration(
    site, lambda text: text.replace('restore_step_kw: 0', 'restore_step_kw: 50000').replace('restore_interval_ms: 0', 'restore_interval_ms: 10000'), 30)
assert status == 0, text
time.sleep(6 if IS_CONTROL else 1)
assert cluster.read_output(site)[:3] == (300000, 0, 0)
cluster.start_nodes(absent)
changes = cluster.trace_output(site, 5)
assert changes[-1][1][1], f'the output is invalid: {changes}'
report_result(changes[-1][1][0] < 250000, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected at least 250000 kW')
