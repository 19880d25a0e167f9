#!/usr/bin/python3
"""While over max_excluded sites are down, a site proposes 200,000 kW for 5 s. The cluster stops before that ends, and `config offline` sets its first min_hold_ms.
Expected (docs/policy.md#after-an-outage): the request began and ended while nothing was applied, so it sheds nothing after the start.

Usage: BINARY [--control]. The control makes the same full stop without the change."""
import time

from harness.cluster import Cluster
from harness.scenarios.outages import disarm_cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.http.put_proposal(cluster.committee[1], 0).status == 200
edited_path = cluster.write_file('edited.yaml', cluster.cli.run_with_id(site, 'config', 'show').stdout.replace('min_hold_ms: 0', 'min_hold_ms: 60000'))
disarm_cluster(cluster, absent, site)
end_time = time.time() + 6
assert cluster.http.put_proposal(site, 200000, 20).status in (200, 504)
time.sleep(1)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.apply_offline(site, edited_path)
time.sleep(max(0, end_time - time.time()))
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(ids=[site])
changes = cluster.modbus.trace_output(site, 3)
report_result(any(output and output.kilowatts for _, output in changes), f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 0 kW throughout')
