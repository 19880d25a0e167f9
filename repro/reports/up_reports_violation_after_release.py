#!/usr/bin/python3
"""On `gridpact up`, without a fault: propose 70,000 kW for 10,000 slots, and run `gridpact release`.
Expected: no violation, and exit status 0. The control withdraws the proposal instead."""
import time

from harness.cluster import Cluster
from harness.lab import Demo
from harness.script import IS_CONTROL
from harness.settings import ALL_PROTOCOLS

cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)  # Only its client methods are used.
demo = Demo(cluster.http)
for i in range(4):
    assert cluster.http.put_proposal(i, 70000).status == 200
time.sleep(2)
for i in range(4 if IS_CONTROL else 1):
    cluster.cli.run_with_address(i, *(['propose', '--withdraw'] if IS_CONTROL else ['release']))
demo.report_violations()
