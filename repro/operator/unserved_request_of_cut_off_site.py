#!/usr/bin/python3
"""A site is cut off, and its Modbus master asks for 80,000 kW once per second for 15 s. The output stays 0 kW.
Expected: gridpact_request_unserved_seconds exceeds 5 at that site, so that GridpactRequestNotServed fires.

Usage: BINARY [--control]. In the control, the request is unserved for lack of confirmation instead."""
import urllib.request
from operator_harness import *

cluster = OperatorCluster(7, 1, ['--confirmation-count', '2' if IS_CONTROL else '1'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
if not IS_CONTROL:
    cluster.isolate_nodes([6])
cluster.start_masters({6: 80000})
samples = []
for _ in range(15):
    time.sleep(1)
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://127.0.0.1:{API_PORT + 6}/metrics', timeout=5).read().decode()
    samples.append(float(re.search(r'^gridpact_request_unserved_seconds (\S+)', metrics, re.M)[1]))
report_result(samples[-1] <= 5, f'output_kw={cluster.get_output_kw(0)}, request_unserved_seconds by second={samples} (expected over 5 at the end)')
