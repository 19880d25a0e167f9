#!/usr/bin/python3
"""A site boots with its clock 1 h ahead and its uplink still down, and its client withdraws a proposal. Clock and uplink then recover.
Expected: a later hold of that client outlasts the site's crash (docs/policy.md#holds). --control boots with a correct clock."""
from harness import *

cluster = Cluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
site, observer = 3, 0
assert cluster.write_proposal(observer, 0) == 0 and cluster.put_proposal(site, 30000, 100000)[0] == 200
cluster.wait_for_output(30000)
time.sleep(2)
cluster.kill_nodes([site])
cluster.isolate_nodes([site])
cluster.clock_offset_s = 1e-6 if IS_CONTROL else 3600
cluster.start_nodes([site])
time.sleep(2)
withdrawal = cluster.send_request(site, 'DELETE', '/v1/proposal')
print(f'slot={get_slot()} withdrawal={withdrawal}')
time.sleep(1)
cluster.clear_rules()
set_clock_offset(cluster.processes[site], 0)
wait_until(lambda: cluster.read_output(site)[1])
if withdrawal[0] != 200:
    assert cluster.send_request(site, 'DELETE', '/v1/proposal')[0] == 200
cluster.wait_for_output(0)
time.sleep(3)

assert cluster.put_proposal(site, 80000, 100000)[0] == 200
cluster.wait_for_output(80000)
time.sleep(10)
cluster.kill_nodes([site])
lowest_kw = min(output[0] for _, output in cluster.trace_output(observer, 6) if output)
print(cluster.get_summary(observer))
report_result(lowest_kw < 80000, f'after the crash of the holding site: expected lowest_output_kw=80000, got lowest_output_kw={lowest_kw}')
