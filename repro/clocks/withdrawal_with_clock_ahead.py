#!/usr/bin/python3
"""A site boots with its clock 1 h ahead and its uplink still down, and its client withdraws a proposal. Clock and uplink then recover.
Expected: a later hold of that client outlasts the site's crash (docs/policy.md#holds). --control boots with a correct clock."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

cluster = Cluster(7, 2)
cluster.start_and_wait_for_output(0)
site, observer = 3, 0
assert cluster.modbus.write_proposal(observer, 0) == 0 and cluster.http.put_proposal(site, 30000, 100000).status == 200
cluster.wait_for_output(30000)
time.sleep(2)
cluster.kill_nodes([site])
firewall.isolate_nodes([site])
cluster.start_nodes([site], clock_offset_s=1e-6 if IS_CONTROL else 3600)
time.sleep(2)
withdrawal = cluster.http.send_request(site, 'DELETE', '/v1/proposal')
print(f'slot={get_slot()} withdrawal={withdrawal}')
time.sleep(1)
firewall.clear_rules()
cluster.set_clock_offset(site, 0)
wait_until(lambda: cluster.modbus.read_output(site).is_valid)
if withdrawal[0] != 200:
    assert cluster.http.send_request(site, 'DELETE', '/v1/proposal').status == 200
cluster.wait_for_output(0)
time.sleep(3)

assert cluster.http.put_proposal(site, 80000, 100000).status == 200
cluster.wait_for_output(80000)
time.sleep(10)
cluster.kill_nodes([site])
lowest_kw = min(cluster.modbus.list_outputs_kw(observer, 6))
print(cluster.http.get_summary(observer))
report_result(lowest_kw < 80000, f'after the crash of the holding site: expected lowest_output_kw=80000, got lowest_output_kw={lowest_kw}')
