#!/usr/bin/python3
# Upgrades from: 1fb2fd03
"""Usage: BINARY OLD_BINARY [--control]. A site holds 50,000 kW for 15 s, and another writes 0 kW every second. The cluster
is upgraded by a full stop. Every site returns with its own disk. Nobody runs `release --absent`.
Expected: the output falls to 0 kW within 15 s after the hold's last slot.
--control runs BINARY before the full stop too."""
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import get_slot, poll_until, wait_until

cluster = Cluster(7, 1, binary=BINARY if IS_CONTROL else OLD_BINARY)
cluster.start_and_wait_for_output(0)
cluster.modbus.start_cyclic_writes({1: 0})
last_slot = require_success(cluster.http.put_proposal(6, 50000, 60))['last_slot']
cluster.wait_for_output(50000)
cluster.stop_nodes(cluster.committee)
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_and_wait_for_output(50000)
wait_until(lambda: get_slot() > last_slot)
is_restored = poll_until(lambda: cluster.has_output(0), 15)
report_result(not is_restored, f'after last_slot={last_slot}: expected 0 kW, got {cluster.http.format_status(0)}')
