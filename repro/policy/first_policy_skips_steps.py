#!/usr/bin/python3
"""A fall is at most one step in each interval, also after an outage (docs/policy.md#restoration).

While over max_excluded sites are down, a timed order of 300000 kW expires, and a cluster without a restoration policy gets steps of 50000 kW.
Once the sites return, all load is restored at once. --control changes the policy before the order expires.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.outages import trace_rearming
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.http.send_request(site, 'PUT', '/v1/order', {'setpoint_kw': 300000, 'slot_count': 28}).status == 200
cluster.kill_nodes(absent)
time.sleep(2 if IS_CONTROL else 8)
cluster.cli.apply_edit(site, lambda text: text.replace('restore_step_kw: 0', 'restore_step_kw: 50000').replace('restore_interval_ms: 0', 'restore_interval_ms: 10000'), timeout_s=30)
time.sleep(6 if IS_CONTROL else 1)
assert cluster.modbus.read_output(site)[:3] == (300000, 0, 0)
changes = trace_rearming(cluster, absent, site, 5)
report_result(changes[-1][1].kilowatts < 250000, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected at least 250000 kW')
