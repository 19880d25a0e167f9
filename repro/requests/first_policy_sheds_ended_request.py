#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards, and a change of the configuration
leaves the output at what equipment last saw (docs/policy.md).

While over max_excluded sites are down, a request of 2 s begins and ends, and a cluster without a restoration policy gets a min_hold_ms.
Once the sites return, 200000 kW are shed for that minimum hold. --control changes depth instead.
"""
import re, time
from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.put_proposal(cluster.committee[1], 0)[0] == 200
assert len(absent) == 3 and re.search(r'max_excluded: 2\b', open(cluster.directory + '/cluster.yaml').read())
cluster.kill_nodes(absent)
time.sleep(3)
assert not cluster.read_output(site)[2], 'the cluster is still armed'
assert cluster.put_proposal(site, 200000, 8)[0] in (200, 504)
time.sleep(3)
edit = ('depth: 2', 'depth: 3') if IS_CONTROL else ('min_hold_ms: 0', 'min_hold_ms: 60000')
status, text = cluster.apply_configuration(site, lambda text: text.replace(*edit), 30)
assert status == 0, text
time.sleep(1)
assert cluster.read_output(site)[0] == 0
cluster.start_nodes(absent)
changes = cluster.trace_output(site, 12)
assert changes[-1][1][1], f'the output is invalid: {changes}'
report_result(any(output and output[0] for _, output in changes), f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 0 kW throughout')
