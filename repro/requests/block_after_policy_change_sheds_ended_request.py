#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards (docs/policy.md#after-an-outage).

While over max_excluded sites are down, a site proposes 200000 kW for one slot, and then 0 kW. The operator changes min_hold_ms, and blocks that site.
Once the sites return, 200000 kW are shed, also beyond the minimum hold. --control omits the block.
"""
import time
from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(9, 1, ['--min-hold', '2s'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
absent, site, source = cluster.list_others(cluster.committee)[:3], cluster.committee[0], cluster.committee[1]
cluster.kill_nodes(absent)
time.sleep(4)
assert not cluster.read_output(site)[2], 'the cluster is still armed'
for kilowatts in (200000, 0):
    assert cluster.put_proposal(source, kilowatts, 1)[0] == 200
    time.sleep(1)
status, text = cluster.apply_configuration(site, lambda text: text.replace('min_hold_ms: 2000', 'min_hold_ms: 3000'), 30)
assert status == 0, text
if not IS_CONTROL:
    status, text = cluster.run_cli(site, 'block', source)
    assert status == 0, text
time.sleep(1)
assert cluster.read_output(site)[0] == 0
cluster.start_nodes(absent)
changes = cluster.trace_output(site, 12)
assert changes[-1][1][1], f'the output is invalid: {changes}'
print(cluster.get_summary(site))
report_result(any(output and output[0] for _, output in changes), f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 0 kW throughout')
