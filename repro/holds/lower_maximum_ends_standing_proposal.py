#!/usr/bin/python3
"""With confirmation_count 2, one site has a standing proposal of 50,000 kW. max_setpoint_kw is lowered to 45,000. A second site proposes 30,000 kW.

Expected (P12, docs/policy.md: a lower maximum "applies to new proposals and orders"): the second highest proposal, 30,000 kW, is shed.
--control: max_setpoint_kw is lowered to 55,000.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(7, 1, ['--zones', '7', '--confirmation-count', '2'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(5, 50000, 100000).status == 200
time.sleep(2)
print(cluster.cli.apply_document(0, cluster.cli.show_document(0) | {'max_setpoint_kw': 55000 if IS_CONTROL else 45000}).text)
cluster.http.wait_for_stage(0, 'stable')
assert cluster.http.put_proposal(6, 30000, 100000).status == 200
is_shed = poll_until(lambda: cluster.has_output(30000), 10)
print('unserved_request of site 5:', cluster.http.get_status(5)['unserved_request'])
report_result(not is_shed, f'expected (output_kw, valid)=(30000, True), got {cluster.http.get_output(0)}')
