#!/usr/bin/python3
"""A site is cut off. An HTTP client proposes 90,000 kW for 10,000 slots, and withdraws 1 s later. Both get 503, so no proposal stands.
Expected: no unserved request 12 s later. The control proposes 0 kW instead of withdrawing."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
time.sleep(2)
firewall.isolate_nodes([0])
time.sleep(4)
assert cluster.http.put_proposal(0, 90000).status == 503
time.sleep(1)
assert (cluster.http.put_proposal(0, 0) if IS_CONTROL else cluster.http.send_request(0, 'DELETE', '/v1/proposal'))[0] == 503
time.sleep(12)
request = cluster.http.get_status(0)['unserved_request']
report_result(request is not None, f'unserved_request: expected None, got {request}')
