#!/usr/bin/python3
# Expected failure: N1024
"""Under restore_only_on_release with steps of 10,000 kW every 3 s, a release has begun to restore 50,000 kW. Three of nine sites
are cut off, which disarms the cluster. A request for 80,000 kW begins 0.1 s into that outage, and ends 1.5 s later. No site applies it.

Expected (docs/policy.md#after-an-outage): the rise is withdrawn, and the steps continue to 0 kW after the repair.
--control begins the request 2 s into the outage. --min_hold=1 uses a minimum hold of 120 s instead of restore_only_on_release.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import sleep_until_offset

policy_flags = ['--min-hold', '120s'] if get_option('min_hold', 0) else ['--restore-only-on-release']
cluster = Cluster(9, 1, [*policy_flags, '--restore-step-kw', 10000, '--restore-interval', '3s'])
writer, *cut_sites = cluster.list_others(cluster.committee)[-4:]
observer = cluster.committee[0]
firewall.create_table()
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(writer, 50000)
cluster.wait_for_output(50000)
cluster.modbus.write_confirmed_proposal(writer, 0)
time.sleep(1)
cluster.cli.run_with_address(observer, 'release')
cluster.wait_for_output(40000)

sleep_until_offset(100)
firewall.isolate_nodes(cut_sites)
time.sleep(2 if IS_CONTROL else 0.1)
print('reply to the request:', cluster.modbus.write_proposal(writer, 80000))
time.sleep(1.5)
print('reply to its end:', cluster.modbus.write_proposal(writer, 0))
time.sleep(5)
outputs_kw = {cluster.modbus.read_output(i).kilowatts for i in cluster.ids}
assert outputs_kw == {40000}, f'expected that no site has applied the request, got {outputs_kw}'
firewall.clear_rules()
trace = cluster.modbus.trace_output(observer, 22)
print('(elapsed_ms, (kW, valid, armed, has_output)):', trace)
print('needs_command:', cluster.http.get_status(observer)['needs_command'])
report_result(trace[-1][1].kilowatts > 0, f'expected 0 kW 22 s after the repair, got {trace[-1][1].kilowatts} kW')
