#!/usr/bin/python3
"""Under a minimum hold of 10 minutes, 100,000 kW is shed and its request has ended. More than max_excluded sites are cut off. An operator orders MORE,
150,000 kW for 3 s, and sends that order a second time. No controller applies either order. Nobody releases.
Expected (P13): the output stays at 100,000 kW or more, because no order was at most the output that any site showed.
--control omits the repetition. --request replaces the first order by a request of 200,000 kW for 2 s."""
from harness import *

network = Network()
cluster = Cluster(12, 2, ['--min-hold', '10m'])
observer = cluster.committee[0]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: cluster.put_proposal(observer, 100000)[0] == 200)
cluster.wait_for_output(100000)
wait_until(lambda: cluster.put_proposal(observer, 0)[0] == 200)
wait_until(lambda: cluster.get_status(observer)['restoring'])
cluster.wait_for_output(100000)
codes = []


def send_order():
    codes.append(cluster.send_request(observer, 'PUT', '/v1/order', {'setpoint_kw': 150000, 'slot_count': 12}, timeout_s=8))


sleep_until_offset(150)
network.set_rules(build_link_rules(cluster.list_others(cluster.committee), loss=1))
if not IS_CONTROL:
    start_thread(cluster.put_proposal, cluster.committee[1], 200000, 8) if '--request' in sys.argv else start_thread(send_order)
time.sleep(0.4)
send_order()
# A command can be applied for 16 slots, and the order lasts 12.
expiry_slot = get_slot() + 16 + 12
shown = {cluster.get_status(i)['output']['setpoint_kw'] for i in cluster.ids}
assert shown == {100000}, f'outputs_kw={shown} during the cut, expected 100000'
wait_until(lambda: get_slot() > expiry_slot)
network.set_rules([])
time.sleep(5)
wait_until(lambda: all(cluster.get_status(i)['output']['valid'] for i in cluster.ids))
outputs = {cluster.get_status(i)['output']['setpoint_kw'] for i in cluster.ids}
report_result(min(outputs) < 100000, f'expected at least 100000 kW during the minimum hold; got valid outputs_kw={outputs} order_replies={codes}')
