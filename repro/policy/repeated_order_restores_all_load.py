#!/usr/bin/python3
"""Under a minimum hold of 10 minutes, 100,000 kW is shed and its request has ended. More than max_excluded sites are cut off. An operator orders MORE,
150,000 kW for 3 s, and sends that order a second time. No controller applies either order. Nobody releases.
Expected (P13): the output stays at 100,000 kW or more, because no order was at most the output that any site showed.
--control omits the repetition. --request replaces the first order by a request of 200,000 kW for 2 s."""
import sys
import time

from harness.cluster import Cluster
from harness.links import Network, build_link_rules
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import get_slot, sleep_until_offset, start_thread, wait_until

network = Network()
cluster = Cluster(12, 2, ['--min-hold', '10m'], clients=HTTP_ONLY_SHORT_TIMEOUT)
observer = cluster.committee[0]
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(observer, 100000)
cluster.wait_for_output(100000)
cluster.http.put_confirmed_proposal(observer, 0)
wait_until(lambda: cluster.http.get_status(observer)['restoring'], 30, 0.1)
cluster.wait_for_output(100000)
codes = []


def send_order():
    codes.append(cluster.http.send_request(observer, 'PUT', '/v1/order', {'setpoint_kw': 150000, 'slot_count': 12}, timeout_s=8))


sleep_until_offset(150)
network.set_rules(build_link_rules(cluster.list_others(cluster.committee), loss=1))
if not IS_CONTROL:
    start_thread(cluster.http.put_proposal, cluster.committee[1], 200000, 8) if '--request' in sys.argv else start_thread(send_order)
time.sleep(0.4)
send_order()
# A command can be applied for 16 slots, and the order lasts 12.
expiry_slot = get_slot() + 16 + 12
shown = {cluster.http.get_status(i)['output']['setpoint_kw'] for i in cluster.ids}
assert shown == {100000}, f'outputs_kw={shown} during the cut, expected 100000'
wait_until(lambda: get_slot() > expiry_slot, 30, 0.1)
network.set_rules([])
time.sleep(5)
wait_until(lambda: all(cluster.http.get_status(i)['output']['valid'] for i in cluster.ids), 30, 0.1)
outputs = {cluster.http.get_status(i)['output']['setpoint_kw'] for i in cluster.ids}
report_result(min(outputs) < 100000, f'expected at least 100000 kW during the minimum hold; got valid outputs_kw={outputs} order_replies={codes}')
