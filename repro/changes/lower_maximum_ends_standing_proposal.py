#!/usr/bin/python3
"""With confirmation_count 2, one site has a standing proposal of 50,000 kW. max_setpoint_kw is lowered to 45,000. A second site proposes 30,000 kW.

Expected (P12, docs/policy.md: a lower maximum "applies to new proposals and orders"): the second highest proposal, 30,000 kW, is shed.
--control: max_setpoint_kw is lowered to 55,000.
"""
from harness import *

cluster = Cluster(7, 1, ['--confirmation-count', '2'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.put_proposal(5, 50000)[0] == 200
time.sleep(2)
print(cluster.apply_configuration(0, cluster.show_configuration(0) | {'max_setpoint_kw': 55000 if IS_CONTROL else 45000}))
cluster.wait_until_stable(0)
assert cluster.put_proposal(6, 30000)[0] == 200
is_shed = poll_until(lambda: cluster.has_output(30000), 10)
print('unserved_request of site 5:', cluster.get_status(5)['unserved_request'])
report_result(not is_shed, f'expected (output_kw, valid)=(30000, True), got {cluster.read_output(0)}')
