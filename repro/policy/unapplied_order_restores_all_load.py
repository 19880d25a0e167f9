#!/usr/bin/python3
"""Under restore_only_on_release, 100,000 kW is shed and waits for a release. More than max_excluded sites are cut off for 6 s. Just then an operator
orders MORE, 150,000 kW for 2 s. The order is decided, and expires before any controller can apply it. Nobody releases.
Expected (P13): the output stays at 100,000 kW or more, as it does both without the order and if the order is applied.
--control omits the cut. --min-hold uses a minimum hold of 10 minutes instead."""
import sys
import time

from harness.cluster import Cluster
from harness.links import Network, build_link_rules
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import wait_until

network = Network()
cluster = Cluster(12, 2, ['--min-hold', '10m'] if '--min-hold' in sys.argv else ['--restore-only-on-release'], clients=HTTP_ONLY_SHORT_TIMEOUT)
observer = cluster.committee[0]
cluster.start_and_wait_for_output(0)
time.sleep(3)
assert cluster.http.put_proposal(observer, 100000).status == 200
cluster.wait_for_output(100000)
assert cluster.http.put_proposal(observer, 0).status == 200
time.sleep(3)
cluster.wait_for_output(100000, timeout_s=5)
if not IS_CONTROL:
    network.set_rules(build_link_rules(cluster.list_others(cluster.committee), loss=1))
time.sleep(0.3)
code, reply = cluster.http.send_request(observer, 'PUT', '/v1/order', {'setpoint_kw': 150000, 'slot_count': 8}, timeout_s=8)
assert code in (200, 504), f'order: code={code} reply={reply}'
time.sleep(1)
network.set_rules([])
time.sleep(5)
wait_until(lambda: all(cluster.http.get_status(i)['output']['valid'] for i in cluster.ids), 30, 0.1)
outputs = {cluster.http.get_status(i)['output']['setpoint_kw'] for i in cluster.ids}
report_result(min(outputs) < 100000, f'expected at least 100000 kW without a release; got valid outputs_kw={outputs} order_code={code} order_reply={reply}')
