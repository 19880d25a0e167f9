#!/usr/bin/python3
# Expected failure: N1022
"""With order_mode: add and a minimum hold of 120 s, an order of 20,000 kW stands. Three sites are cut off, which disarms the cluster.
A request for 50,000 kW begins 0.1 s into that outage, and ends 1.5 s later. No site applies it. The links are repaired 5 s later.

Expected (docs/policy.md#after-an-outage): the rise is withdrawn, so the output stays 20,000 kW. --control uses order_mode: max.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.ended_rise import run_outage_with_ended_request
from harness.script import IS_CONTROL, get_option, report_result

ORDER_KW, REQUEST_KW = 20000, 50000
policy_flags = ['--restore-only-on-release'] if get_option('on_release', 0) else ['--min-hold', '120s']
cluster = Cluster(9, 1, [*policy_flags, '--order-mode', 'max' if IS_CONTROL else 'add'])
writer, *cut_sites = cluster.list_others(cluster.committee)[-4:]
observer = cluster.committee[0]
firewall.create_table()
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(observer, 'order', ORDER_KW)
cluster.modbus.write_confirmed_proposal(writer, 0)
cluster.wait_for_output(ORDER_KW)
time.sleep(3)

run_outage_with_ended_request(cluster, cut_sites, writer, REQUEST_KW)
outputs_kw = {cluster.modbus.read_output(i).kilowatts for i in cluster.ids}
assert outputs_kw == {ORDER_KW}, f'expected that no site has applied the request, got {outputs_kw}'
firewall.clear_rules()
trace = cluster.modbus.trace_output(observer, 10)
print('(elapsed_ms, (kW, valid, armed, has_output)):', trace)
cluster.http.print_statuses([observer])
highest_kw = max(output.kilowatts for _, output in trace if output)
report_result(highest_kw != ORDER_KW, f'expected {ORDER_KW} kW throughout at controller {observer}, got up to {highest_kw} kW')
