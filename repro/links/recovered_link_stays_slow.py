#!/usr/bin/python3
"""In an idle cluster, three sites' links have 25 to 28 ms of extra delay until the action delay has risen, and are then repaired.
Expected: 30 s after the repair a request acts within 500 ms.

--control leaves the delay out.
"""
import time

from harness.cluster import Cluster
from harness.links import Network, build_link_rules
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import measure_wait, sleep_until_offset

network = Network()
cluster = Cluster(20, 2, clients=HTTP_ONLY_SHORT_TIMEOUT)
cluster.start_and_wait_for_output(0)
sites = cluster.list_others(cluster.committee)[-3:]
if not IS_CONTROL:
    network.set_rules([rule for site, delay_ms in zip(sites, [25, 27, 28]) for rule in build_link_rules([site], delay_ms=delay_ms)])
    measure_wait(lambda: cluster.http.get_status(0)['action_delay_slots'] > 1, 20)
    time.sleep(5)
    network.set_rules([])
time.sleep(30)
status = cluster.http.get_status(0)
sleep_until_offset(100)
start = time.time()
assert cluster.http.put_proposal(0, 5000).status == 200, 'proposal of 5000 kW was refused'
while cluster.http.get_status(1)['output']['setpoint_kw'] != 5000 and time.time() < start + 10:
    time.sleep(0.01)
latency_ms = round((time.time() - start) * 1000)
report_result(latency_ms > 550 and status['action_delay_slots'] > 1,
              f'expected a request to act within 500 ms; got latency_ms={latency_ms} action_delay_slots={status["action_delay_slots"]} weak={status["weak"]}')
