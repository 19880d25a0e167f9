#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards (docs/policy.md#after-an-outage).

While over max_excluded sites are down, a site proposes 200000 kW for one slot, and then 0 kW. The operator changes min_hold_ms, and blocks that site.
Once the sites return, 200000 kW are shed, also beyond the minimum hold. --control omits the block.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.outages import disarm_cluster, trace_rearming
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1, ['--min-hold', '2s'])
cluster.start_and_wait_for_output(0)
absent, site, source = cluster.list_others(cluster.committee)[:3], cluster.committee[0], cluster.committee[1]
disarm_cluster(cluster, absent, site, delay_s=4)
for kilowatts in (200000, 0):
    proposal_reply = cluster.http.start_one_slot_proposal(source, kilowatts)
    time.sleep(1)
    assert proposal_reply.result().status in (200, 504)
cluster.cli.apply_edit(site, lambda text: text.replace('min_hold_ms: 2000', 'min_hold_ms: 3000'), timeout_s=30)
if not IS_CONTROL:
    cluster.cli.run_with_address(site, 'block', source)
time.sleep(1)
assert cluster.modbus.read_output(site).kilowatts == 0
changes = trace_rearming(cluster, absent, site, 12)
print(cluster.http.get_summary(site))
report_result(any(output and output.kilowatts for _, output in changes), f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 0 kW throughout')
