#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards (docs/policy.md#after-an-outage).

One site crashes during an event of 200000 kW, which then ends everywhere else, and those sites restart. Later, two more sites crash, so the cluster is disarmed. A request of 2 s
begins and ends, and the cluster gets its first min_hold_ms. Once the sites return, every site sheds 200000 kW for that minimum hold.
--control crashes the first site after the earlier event has ended.
"""
import signal, time
from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.put_proposal(cluster.committee[1], 200000)[0] == 200
cluster.wait_for_output(200000)
time.sleep(1)
cluster.kill_nodes([] if IS_CONTROL else absent[:1])
time.sleep(2)
assert cluster.put_proposal(cluster.committee[1], 0)[0] == 200
cluster.wait_for_output(0)
running = list(cluster.processes)
cluster.kill_nodes(running, signal.SIGTERM)
cluster.start_nodes(running)
cluster.wait_for_output(0)
time.sleep(3)
cluster.kill_nodes(absent if IS_CONTROL else absent[1:])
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
