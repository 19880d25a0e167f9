#!/usr/bin/python3
"""Without any fault, one site proposes 20,000 kW for 12 slots over HTTP and gets status 200. No other site proposes.
Expected: the output returns to 0 kW within 15 s after the proposal's last slot.
--control gives another site a hold of 0 kW, with which the same expiry restores the load."""
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, poll_until, wait_until

cluster = Cluster(5, 1)
cluster.start_and_wait_for_output(0)
if IS_CONTROL:
    cluster.modbus.write_confirmed_proposal(1, 0)
last_slot = require_success(cluster.http.put_proposal(4, 20000, 12))['last_slot']
cluster.wait_for_output(20000)
wait_until(lambda: get_slot() > last_slot)
is_restored = poll_until(lambda: cluster.has_output(0), 15)
report_result(not is_restored, f'after last_slot={last_slot}: expected 0 kW, got {cluster.http.format_status(0)}')
