#!/usr/bin/python3
"""One site's link gets 120 ms of delay for 4 s, and the site then crashes. All remaining links are as declared.
Expected: 30 s later a request acts within 500 ms, as after any other crash.

--control crashes the site without the delay.
"""
import time

from harness.cluster import Cluster
from harness.links import Network, build_link_rules
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import sleep_until_offset

network = Network()
cluster = Cluster(12, 2, clients=HTTP_ONLY_SHORT_TIMEOUT)
cluster.start_and_wait_for_output(0)
site = cluster.list_others(cluster.committee)[-1]
network.set_rules([] if IS_CONTROL else build_link_rules([site], delay_ms=120))
time.sleep(4)
cluster.kill_nodes([site])
network.set_rules([])
time.sleep(30)
latencies_ms = []
for kilowatts in range(1000, 6000, 1000):
    sleep_until_offset(100)
    start = time.time()
    assert cluster.http.put_proposal(0, kilowatts).status == 200, f'proposal of {kilowatts} kW was refused'
    while cluster.http.get_status(1)['output']['setpoint_kw'] != kilowatts and time.time() < start + 10:
        time.sleep(0.01)
    latencies_ms.append(round((time.time() - start) * 1000))
status = cluster.http.get_status(0)
report_result(min(latencies_ms) > 550, f'expected requests to act within 500 ms; got latencies_ms={latencies_ms} '
              f'action_delay_slots={status["action_delay_slots"]} unlisted={status["unlisted"]} weak={status["weak"]}')
