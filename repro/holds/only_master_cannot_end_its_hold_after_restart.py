#!/usr/bin/python3
"""--modbus-allow admits a /24, and only one master ever writes. It holds 50,000 kW, its controller restarts with a kept
disk, and the same master then writes 0 kW every second. Each write gets a normal reply.
Expected: the output falls to 0 kW within 15 s. --control omits the restart."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

SITE, MASTER_HOST = 4, '127.0.0.9'
cluster = Cluster(5, 1)
cluster.node_flags = ['--modbus-allow', '127.0.0.0/24']
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(SITE, 50000, MASTER_HOST)
cluster.wait_for_output(50000)
time.sleep(2)
if not IS_CONTROL:
    cluster.stop_nodes([SITE])
    cluster.start_nodes([SITE])
    cluster.wait_for_output(50000)
    time.sleep(2)
results = []
while len(results) < 15 and not cluster.has_output(0):
    results.append(cluster.modbus.write_proposal(SITE, 0, MASTER_HOST))
    time.sleep(1)
report_result(cluster.http.get_output_kw(0) != 0, f'after Modbus results={results}: expected 0 kW, got {cluster.http.format_status(0)}')
