#!/usr/bin/python3
"""Of three controllers one is down. The other two get SIGTERM just after shedding, and one restarts. Expected (O15, audit check slot-fields): the slot shows the known_depth and applied_at
that the controller reported before the shutdown. --control cuts all links 2 s before the shutdown, so that no mark is recent."""
from harness import *

cluster = Cluster(3, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.kill_nodes([2], signal.SIGTERM)
time.sleep(2)
first_slot = require_success(cluster.put_proposal(0, 50000))['first_slot']
time.sleep(max(0, (first_slot + 1) / 4 + 0.15 - time.time()))
before = cluster.get_json(0, f'/v1/slots/{first_slot}')
assert before['known_depth'] and before['applied_at'], f'slot={before}, expected a marked and applied slot'
if IS_CONTROL:
    cluster.drop_datagrams(cluster.ids, cluster.ids)
    time.sleep(2)
cluster.kill_nodes([0, 1], signal.SIGTERM)
cluster.start_nodes([0])
wait_until(lambda: cluster.get_json(0, '/v1/status'))
after = cluster.get_json(0, f'/v1/slots/{first_slot}')
report_result(after['known_depth'] < before['known_depth'] or not after['applied_at'],
              f'known_depth={after["known_depth"]} applied_at={after["applied_at"]} (expected at least {before["known_depth"]}, and {before["applied_at"]})')
