#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards (docs/policy.md#after-an-outage).

This is requests/first_policy_sheds_ended_request.py in a cluster that has shed and restored 200000 kW earlier, without any fault.
Once the sites return, 200000 kW are shed for the minimum hold. --control omits the earlier event.
"""
import time
from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
for kilowatts in (0,) if IS_CONTROL else (200000, 0):
    assert cluster.put_proposal(cluster.committee[1], kilowatts)[0] == 200
    cluster.wait_for_output(kilowatts)
time.sleep(15)
cluster.kill_nodes(absent)
time.sleep(3)
assert not cluster.read_output(site)[2], 'the cluster is still armed'
assert cluster.put_proposal(site, 200000, 8)[0] in (200, 504)
time.sleep(3)
status, text = cluster.apply_configuration(site, lambda text: text.replace('min_hold_ms: 0', 'min_hold_ms: 60000'), 30)
assert status == 0, text
time.sleep(3)
assert cluster.read_output(site)[0] == 0
cluster.start_nodes(absent)
changes = cluster.trace_output(site, 10)
assert changes[-1][1][1], f'the output is invalid: {changes}'
report_result(any(output and output[0] for _, output in changes), f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 0 kW throughout')
