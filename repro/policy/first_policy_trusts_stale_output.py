#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards (docs/policy.md#after-an-outage).

One site crashes during an event of 200000 kW, which then ends everywhere else, and those sites restart. Later, two more sites crash, so the cluster is disarmed. A request of 2 s
begins and ends, and the cluster gets its first min_hold_ms. Once the sites return, every site sheds 200000 kW for that minimum hold.
--control crashes the first site after the earlier event has ended.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.outages import report_load_shed_after_outage
from harness.script import IS_CONTROL

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.http.put_proposal(cluster.committee[1], 200000).status == 200
cluster.wait_for_output(200000)
time.sleep(1)
cluster.kill_nodes([] if IS_CONTROL else absent[:1])
time.sleep(2)
assert cluster.http.put_proposal(cluster.committee[1], 0).status == 200
cluster.wait_for_output(0)
running = list(cluster.processes)
cluster.stop_nodes(running)
cluster.start_nodes(running)
cluster.wait_for_output(0)
time.sleep(3)
cluster.kill_nodes(absent if IS_CONTROL else absent[1:])
time.sleep(3)
assert not cluster.modbus.read_output(site).is_armed, 'the cluster is still armed'
assert cluster.http.put_proposal(site, 200000, 8).status in (200, 504)
time.sleep(3)
cluster.cli.apply_edit(site, lambda text: text.replace('min_hold_ms: 0', 'min_hold_ms: 60000'), timeout_s=30)
time.sleep(3)
report_load_shed_after_outage(cluster, absent, site, 10)
