#!/usr/bin/python3
"""A site is cut off, and its Modbus master asks for 80,000 kW once per second for 15 s. The output stays 0 kW.
Expected: gridpact_request_unserved_seconds exceeds 5 at that site, so that GridpactRequestNotServed fires.

Usage: BINARY [--control]. In the control, the request is unserved for lack of confirmation instead."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(7, 1, ['--confirmation-count', '2' if IS_CONTROL else '1'])
cluster.start_and_wait_for_output(0)
if not IS_CONTROL:
    firewall.isolate_nodes([6])
cluster.modbus.start_cyclic_writes({6: 80000})
samples = []
for _ in range(15):
    time.sleep(1)
    samples.append(cluster.http.get_metric(6, 'gridpact_request_unserved_seconds'))
report_result(samples[-1] <= 5, f'output_kw={cluster.http.get_output_kw(0)}, request_unserved_seconds by second={samples} (expected over 5 at the end)')
