#!/usr/bin/python3
"""A release restores 40,000 kW in steps. After the first step, more than max_excluded sites go down. A relay asks for 80,000 kW and then for 0 kW, and they restart.
Expected (docs/policy.md#after-an-outage): the ended request has no effect, and the steps continue to 0 kW. --control leaves out the request."""
import time

from harness.cluster import Cluster
from harness.scenarios.outages import end_request_while_disarmed
from harness.script import IS_CONTROL, report_result

cluster = Cluster(16, 2, ['--min-hold', '10m', '--restore-step-kw', '10000', '--restore-interval', '2s'])
relay_site, absent_sites = 7, [8, 9, 11, 12, 13]
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(relay_site, 40000)
cluster.wait_for_output(40000)
assert cluster.http.send_request(relay_site, 'POST', '/v1/release').status == 200
cluster.wait_for_output(30000)
cluster.kill_nodes(absent_sites)
time.sleep(5)
if not IS_CONTROL:
    cluster.http.put_confirmed_proposal(relay_site, 80000)
    time.sleep(2)
end_request_while_disarmed(cluster, relay_site)
time.sleep(2)
assert cluster.modbus.read_output(relay_site)[:3] == (30000, 0, 0), cluster.modbus.read_output(relay_site)
cluster.start_nodes(absent_sites)
changes = cluster.modbus.trace_output(relay_site, 15)
outputs_kw = [output.kilowatts for _, output in changes if output and output.is_armed]
assert outputs_kw, f'never armed: {changes}'
report_result(max(outputs_kw) > 30000 or outputs_kw[-1] > 0, f'expected steps to 0 kW, got outputs_kw={outputs_kw}')
