#!/usr/bin/python3
"""A fall waits min_hold_ms after the last increase, unless an order is at most the output "once that is applied" (docs/policy.md#restoration).

With min_hold_ms=120000, 50000 kW have just been shed. As an outage begins, a one-slot proposal asks for 200000 kW, and an operator orders 100000 kW for 10 s.
No site applies 200000 kW. After the outage, the order raises the output to 100000 kW. When it expires, all load is restored at once.
--control omits the one-slot proposal.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, start_thread

cluster = Cluster(9, 1, ['--min-hold', '120s'])
cluster.start_and_wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.http.put_proposal(cluster.committee[1], 50000).status == 200
cluster.wait_for_output(50000)
assert cluster.http.put_proposal(cluster.committee[1], 0).status == 200
cluster.kill_nodes(absent[:2])
time.sleep(4)
sleep_until_offset(150)
cluster.kill_nodes(absent[2:])
proposal_reply = None if IS_CONTROL else cluster.http.start_one_slot_proposal(cluster.committee[2], 200000)
sleep_until_offset(60)
start_thread(lambda: print('order:', cluster.http.send_request(site, 'PUT', '/v1/order', {'setpoint_kw': 100000, 'slot_count': 40})))
outage_changes = cluster.modbus.trace_output(site, 3)
assert all(output.kilowatts == 50000 for _, output in outage_changes), outage_changes
assert not proposal_reply or proposal_reply.result().status in (200, 504)
cluster.start_nodes(absent)
changes = cluster.modbus.trace_output(site, 12)
assert max(output.kilowatts for _, output in changes) == 100000 and changes[-1][1].is_valid, changes
report_result(changes[-1][1].kilowatts != 100000, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 100000 kW for 120 s')
