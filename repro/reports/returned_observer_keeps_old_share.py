#!/usr/bin/python3
# Expected failure: FI1
"""A site is down at an output of 0 kW. While an observing controller is cut off, that site returns, sheds 10,000 kW, and crashes again.

The observer returns, and the operator releases the order. Expected: its fleet view counts the site's 10,000 kW as stranded,
or the share as unknown. --control omits the observer's partition.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result

SIZE, OBSERVER_ID, CRASHED_ID, SHARE_KW = 9, 7, 8, 10000
cluster = Cluster(SIZE, max_faults=2, init_flags=['--sheddable-kw', 20000])
other_ids = cluster.list_others([OBSERVER_ID, CRASHED_ID])
firewall.create_table()
cluster.start_and_wait_for_output(0)
time.sleep(3)
cluster.kill_nodes([CRASHED_ID])
time.sleep(3)
if not IS_CONTROL:
    firewall.isolate_nodes([OBSERVER_ID])
cluster.start_nodes([CRASHED_ID])
cluster.wait_for_output(0, [*other_ids, CRASHED_ID])
require_success(cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': SIZE * SHARE_KW}))
cluster.wait_for_output(SIZE * SHARE_KW, [*other_ids, CRASHED_ID])
time.sleep(4)
cluster.kill_nodes([CRASHED_ID])
time.sleep(3)
firewall.clear_rules()
cluster.wait_for_output(SIZE * SHARE_KW)
require_success(cluster.http.send_request(0, 'POST', '/v1/release'))
cluster.wait_for_output(0)
time.sleep(10)
fleets = {i: require_success(cluster.http.send_request(i, 'GET', '/v1/fleet')) for i in (0, OBSERVER_ID)}
report_result(any(fleet['stranded_kw'] < SHARE_KW and not fleet['unknown_share_count'] for fleet in fleets.values()),
              f'expected stranded_kw={SHARE_KW}; (stranded_kw, unknown_share_count) by controller: { {i: (fleet["stranded_kw"], fleet["unknown_share_count"]) for i, fleet in fleets.items()} }')
