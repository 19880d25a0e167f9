#!/usr/bin/python3
"""On `gridpact up`, the commissioning of docs/wiring.md: enter shadow mode, propose 70,000 kW, and leave shadow mode, which ends
the proposal (docs/policy.md). Expected: no violation, and exit status 0. The control stays in shadow mode."""
import time

from harness.cluster import Cluster
from harness.lab import Demo
from harness.script import IS_CONTROL
from harness.settings import ALL_PROTOCOLS

cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)  # Only its client methods are used.
demo = Demo(cluster.http)
cluster.http.apply_edit(0, lambda text: text.replace('shadow: false', 'shadow: true'))
assert cluster.http.put_proposal(0, 70000).status == 200
time.sleep(3)
if not IS_CONTROL:
    cluster.http.apply_edit(0, lambda text: text.replace('shadow: true', 'shadow: false'))
demo.report_violations()
