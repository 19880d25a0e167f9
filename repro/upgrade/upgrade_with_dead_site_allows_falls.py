#!/usr/bin/python3
# Upgrades from: bdbd3e2 1fb2fd03 55b1d67d
"""One of 16 controllers of the old release is dead. The others are upgraded at 0 kW. A relay then holds 60,000 kW, all of them restart, and it writes 0 kW.
Expected: the output falls to 0 kW without an operator.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY from the start."""
from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

RELAY_SITE = 0
cluster = Cluster(16, 3, ['--zones', '16'], binary=BINARY if IS_CONTROL else OLD_BINARY, clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.kill_nodes([15])
running_ids = list(cluster.processes)
cluster.binary = BINARY
for previous_kw, next_kw in ((0, 60000), (60000, 0)):
    cluster.wait_for_output(previous_kw)
    cluster.stop_nodes(running_ids)
    cluster.start_nodes(running_ids)
    cluster.wait_for_output(previous_kw)
    cluster.modbus.write_confirmed_proposal(RELAY_SITE, next_kw, timeout_s=20)
has_fallen = poll_until(lambda: cluster.has_output(0, [RELAY_SITE]), 20)
report_result(not has_fallen, f'expected output_kw=0 within 20 s of the confirmed write; {cluster.http.format_status(RELAY_SITE)}')
