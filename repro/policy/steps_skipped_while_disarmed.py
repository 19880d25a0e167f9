#!/usr/bin/python3
"""More than max_excluded sites are cut off for 20 s during a stepped restoration, while the acceptors keep deciding.
Expected: equipment sees at most one step of 10,000 kW in each 2 s, also after an outage (docs/policy.md#restoration).
--control also cuts off a majority of the acceptors, so that nothing is decided during the outage."""
from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

STEP_KW = 10000
cluster = Cluster(20, 2, ['--restore-step-kw', str(STEP_KW), '--restore-interval', '2s'])
cluster.start_and_wait_for_output(0)
sites = cluster.list_others(cluster.committee)
observer, absent = sites[0], sites[-5:]
assert cluster.modbus.write_proposal_with_retries(observer, 120000) == 0
cluster.wait_for_output(120000)
assert cluster.modbus.write_proposal(observer, 0) == 0
cluster.wait_for_output(120000 - STEP_KW)
firewall.isolate_nodes(absent)
for acceptor in cluster.committee[:4] if IS_CONTROL else []:
    firewall.isolate_nodes([acceptor])
changes = cluster.modbus.trace_output(observer, 20)
firewall.clear_rules()
changes += cluster.modbus.trace_output(observer, 8)
values = [output.kilowatts for _, output in changes if output]
largest_fall_kw = max(before - after for before, after in zip(values, values[1:]))
print('(output_kw, valid, armed):', [output[:3] for _, output in changes if output])
assert largest_fall_kw > 0, 'the restoration did not continue after the outage'
report_result(largest_fall_kw > STEP_KW, f'expected largest_fall_kw<={STEP_KW}, got largest_fall_kw={largest_fall_kw}')
