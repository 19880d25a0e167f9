#!/usr/bin/python3
"""12 controllers in 3 zones. The paths between the zones get 80 ms of undeclared delay, and those within a zone stay fast.
Nothing is lost or down. Expected: the roster records the slowdown, and all controllers shed a new request.

--control delays the paths within the zones too, which is the worse network.
The environment variables CONTROLLER_COUNT, ZONE_COUNT and DELAY_MS override the numbers.
"""
import os
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import wait_until

size, zone_count, delay_ms = (int(os.environ.get(name, default)) for name, default in [('CONTROLLER_COUNT', 12), ('ZONE_COUNT', 3), ('DELAY_MS', 80)])
network = Network()
cluster = Cluster(size, 2, ['--zones', zone_count], clients=HTTP_ONLY_SHORT_TIMEOUT)
cluster.start_nodes(cluster.ids)
wait_until(lambda: all(cluster.http.get_status(i).get('live') for i in cluster.ids), 30, 0.1)
time.sleep(2)
zones = [{i for i in cluster.ids if i * zone_count // size == zone} for zone in range(zone_count)]
network.set_rules([LinkRule(senders=zone, receivers=set(cluster.ids if IS_CONTROL else cluster.list_others(zone)), delay_ms=delay_ms) for zone in zones])
time.sleep(20)
valid_counts, deadline = [], time.time() + 40
while time.time() < deadline:
    cluster.http.put_proposal(0, 5000)
    valid_counts.append(cluster.count_valid(5000))
    time.sleep(0.5)
valid_percent = round(100 * sum(valid_counts) / len(valid_counts) / size)
statuses = [cluster.http.get_status(i) for i in cluster.ids]
report_result(valid_percent < 50, f'expected a valid 5000 kW for most of the time from 20 s to 60 s after the slowdown; got valid_percent={valid_percent} '
              f'outputs_kw={ {status["output"]["setpoint_kw"] for status in statuses} } live_count={sum(status["live"] for status in statuses)} '
              f'action_delay_slots={statuses[0].get("action_delay_slots")} scheduled_delay_ms={statuses[0].get("link", {}).get("scheduled", {}).get("delay_ms")} '
              f'(size={size} zone_count={zone_count} delay_ms={delay_ms})')
