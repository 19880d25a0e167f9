#!/usr/bin/python3
"""Of three controllers one is down. The other two get SIGTERM just after shedding, and one restarts. Expected (O15, audit check slot-fields): the slot shows the known_depth and applied_at
that the controller reported before the shutdown. --control cuts all links 2 s before the shutdown, so that no mark is recent."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(3, 1)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes([2])
time.sleep(2)
first_slot = require_success(cluster.http.put_proposal(0, 50000))['first_slot']
time.sleep(max(0, (first_slot + 1) / 4 + 0.15 - time.time()))
before = cluster.http.get_json(0, f'/v1/slots/{first_slot}')
assert before['known_depth'] and before['applied_at'], f'slot={before}, expected a marked and applied slot'
if IS_CONTROL:
    firewall.drop_datagrams(cluster.ids, cluster.ids)
    time.sleep(2)
cluster.stop_nodes([0, 1])
cluster.start_nodes([0])
wait_until(lambda: cluster.http.get_status(0))
after = cluster.http.get_json(0, f'/v1/slots/{first_slot}')
report_result(after['known_depth'] < before['known_depth'] or not after['applied_at'],
              f'known_depth={after["known_depth"]} applied_at={after["applied_at"]} (expected at least {before["known_depth"]}, and {before["applied_at"]})')
