#!/usr/bin/python3
"""A site with a standing proposal of 80,000 kW is cut off, blocked and unblocked. 32 running sites are then each blocked and unblocked. The cut heals.
Expected (P10, "unblock: accepts the site's new proposals again"): the output stays at 0 kW; a block may be refused. --control blocks 31 sites."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(34, 2)
site = cluster.list_others(cluster.committee)[-1]
operator, *other_sites = cluster.list_others([site])
cluster.start_and_wait_for_output(0)
wait_until(lambda: cluster.http.put_proposal(operator, 0).status == 200 and cluster.http.put_proposal(site, 80000).status == 200)
cluster.wait_for_output(80000)
time.sleep(2)
firewall.isolate_nodes([site])
time.sleep(2)
for method in 'PUT', 'DELETE':
    wait_until(lambda: cluster.http.send_request(operator, method, f'/v1/blocked/{site}').status == 200)
    cluster.wait_for_output(0, [operator])
accepted_count = 0
for target in other_sites[:31 if IS_CONTROL else 32]:
    for method in 'PUT', 'DELETE':
        accepted_count += any(cluster.http.send_request(operator, method, f'/v1/blocked/{target}').status == 200 for _ in range(3))
firewall.clear_rules()
highest_kw = max(cluster.modbus.list_outputs_kw(operator, 8))
print(f'accepted_command_count={accepted_count}', cluster.http.get_summary(operator))
report_result(highest_kw > 0, f'expected an output of 0 kW after the cut healed; got highest_output_kw={highest_kw}')
