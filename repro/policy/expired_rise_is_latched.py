#!/usr/bin/python3
"""Under a minimum hold of 120 s, three of nine sites are cut off, which disarms the cluster. An HTTP proposal of 50,000 kW for
6 slots begins 0.1 s into that outage. No site applies it. 5 s after it has expired, the links are repaired. No site has restarted.

Expected (docs/policy.md#after-an-outage): the rise is withdrawn, so the output stays 0 kW.
--control ends the proposal by a write of 0 kW instead of its expiry.
--total=1 also drops all datagrams from 1 s into the outage, and ends the proposal by a write of 0 kW 0.3 s later.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import sleep_until_offset, start_thread

REQUEST_KW, LOSES_QUORUM = 50000, get_option('total', 0) and not IS_CONTROL
is_ended_by_write = IS_CONTROL or LOSES_QUORUM
cluster = Cluster(9, 1, ['--min-hold', '120s'])
writer, *cut_sites = cluster.list_others(cluster.committee)[-4:]
observer = cluster.committee[0]
firewall.create_table()
cluster.start_and_wait_for_output(0)
time.sleep(2)

sleep_until_offset(100)
firewall.isolate_nodes(cut_sites)
time.sleep(0.1)
require_success(cluster.http.put_proposal(writer, REQUEST_KW, 10000 if is_ended_by_write else 6))
time.sleep(0.9)
if LOSES_QUORUM:
    firewall.drop_all_datagrams()
time.sleep(0.3)
if is_ended_by_write:
    start_thread(lambda: print('reply to the end:', cluster.http.put_proposal(writer, 0)))
time.sleep(5.5)
outputs_kw = [cluster.modbus.read_output(i).kilowatts for i in cluster.ids]
assert not any(outputs_kw), f'expected that no site has applied the request, got {outputs_kw}'
firewall.clear_rules()
trace = cluster.modbus.trace_output(observer, 10)
print('(elapsed_ms, (kW, valid, armed, has_output)):', trace)
highest_kw = max(output.kilowatts for _, output in trace if output)
report_result(highest_kw > 0, f'expected 0 kW throughout at controller {observer}, got up to {highest_kw} kW')
