#!/usr/bin/python3
"""A client that repeats a write must get a confirmation while the cluster is armed and every controller runs.

Trigger: 7 controllers whose links have an undeclared one-way delay of 150 ms, which they discover.
Control: 100 ms.
Expected: a proposal or a withdrawal that is repeated for 20 s each gets 200.
"""
import collections
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import measure_wait

network = Network()
cluster = Cluster(7, 2, clients=HTTP_ONLY_SHORT_TIMEOUT)
network.set_rules([LinkRule(delay_ms=100 if IS_CONTROL else 150)])
cluster.start_and_wait_for_output(0)
time.sleep(8)
replies = []


def is_confirmed(method, body=None):
    status, reply = cluster.http.send_request(6, method, '/v1/proposal', body, timeout_s=5)
    replies.append((method, status, reply.get('error'), cluster.http.get_status(6)['output']['valid']))
    return status == 200


proposal_wait_s = measure_wait(lambda: is_confirmed('PUT', {'setpoint_kw': 2000, 'slot_count': 4000}), 20)
withdrawal_wait_s = measure_wait(lambda: is_confirmed('DELETE'), 20)
print('(method, status, error, valid):', dict(collections.Counter(replies)))
report_result(None in (proposal_wait_s, withdrawal_wait_s), f'expected 200 for both; got proposal_wait_s={proposal_wait_s} withdrawal_wait_s={withdrawal_wait_s}')
