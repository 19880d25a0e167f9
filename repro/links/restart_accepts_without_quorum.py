#!/usr/bin/python3
"""A majority of the acceptors is down, and a site restarts. Its Modbus master writes 80,000 kW from 3 s later.
Expected: each write is refused, because no quorum has been reached for 2 s (audit/README.md, undeliverable). --control omits the restart."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(12, 2)
cluster.start_and_wait_for_output(0)
site, dead_acceptors = cluster.list_others(cluster.committee)[0], cluster.committee[:4]
cluster.kill_nodes(dead_acceptors)
time.sleep(3)
if not IS_CONTROL:
    cluster.kill_nodes([site])
    cluster.start_nodes([site])
time.sleep(3)
results = []
for _ in range(20):
    results.append(cluster.modbus.write_proposal(site, 80000))
    time.sleep(0.5)
time.sleep(6)
cluster.start_nodes(dead_acceptors)
time.sleep(5)
print(f'exception codes: {results}; after the repair:', cluster.http.get_summary(site))
report_result(0 in results, f'writes accepted without a quorum: expected 0 of 20, got {results.count(0)}')
