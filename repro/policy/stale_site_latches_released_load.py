#!/usr/bin/python3
"""Under a minimum hold of 120 s, a site is cut off during an event of 30,000 kW, which an operator then releases. Later, two more
sites are cut off, which disarms the cluster. A request for 50,000 kW begins 0.1 s into that outage, and ends 1.5 s later.
No site applies it. 5 s after its end, all links are repaired. No site has restarted.

Expected (docs/policy.md#after-an-outage): the rise is withdrawn, so the output stays 0 kW.
--control cuts the first site off only after the release. --first_kw=N sets the first event. --on_release=1 uses restore_only_on_release.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.ended_rise import run_outage_with_ended_request
from harness.script import IS_CONTROL, get_option, report_result

REQUEST_KW, FIRST_EVENT_KW = 50000, get_option('first_kw', 30000)
cluster = Cluster(9, 1, ['--restore-only-on-release'] if get_option('on_release', 0) else ['--min-hold', '120s'])
stale_site, writer, *cut_sites = cluster.list_others(cluster.committee)[-4:]
observer = cluster.committee[0]
firewall.create_table()
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(writer, FIRST_EVENT_KW)
cluster.wait_for_output(FIRST_EVENT_KW)
time.sleep(1)
if not IS_CONTROL:
    firewall.isolate_nodes([stale_site])
time.sleep(2)
cluster.modbus.write_confirmed_proposal(writer, 0)
cluster.cli.run_with_address(observer, 'release')
cluster.wait_for_output(0, cluster.list_others([stale_site]))
time.sleep(1)
if IS_CONTROL:
    firewall.isolate_nodes([stale_site])
time.sleep(3)

run_outage_with_ended_request(cluster, cut_sites, writer, REQUEST_KW)
outputs_kw = [cluster.modbus.read_output(i).kilowatts for i in cluster.list_others([stale_site])]
assert not any(outputs_kw), f'expected that no site has applied the request, got {outputs_kw}'
firewall.clear_rules()
trace = cluster.modbus.trace_output(observer, 15)
print('(elapsed_ms, (kW, valid, armed, has_output)):', trace)
cluster.http.print_statuses([observer])
highest_kw = max(output.kilowatts for _, output in trace if output)
report_result(highest_kw > 0, f'expected 0 kW throughout at controller {observer}, got up to {highest_kw} kW')
