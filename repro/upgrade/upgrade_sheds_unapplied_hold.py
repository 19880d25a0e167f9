#!/usr/bin/python3
# Upgrades from: 1fb2fd03 55b1d67d
"""A hold of 30,000 kW begins while the cluster is disarmed, and a proposal of 50,000 kW expires.
The cluster is upgraded before it is armed again, and one site starts 3 s after the others.
Expected: the output goes from 0 kW to 30,000 kW, without a command.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import wait_until

cluster = Cluster(10, 1, [], BINARY if IS_CONTROL else OLD_BINARY)
cluster.start_and_wait_for_output(0)
stopped = cluster.list_others(cluster.committee)[-3:]
cluster.http.put_confirmed_proposal(0, 0)
cluster.stop_nodes(stopped)
wait_until(lambda: not cluster.http.get_status(0)['armed'])
time.sleep(2)
assert cluster.http.put_proposal(1, 30000).status in (200, 504)
assert cluster.http.put_proposal(2, 50000, 8).status in (200, 504)
time.sleep(3)
assert cluster.http.get_output_kw(0) == 0
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.list_others(stopped[-1:]))
time.sleep(3)
outputs_kw = {cluster.http.get_output_kw(0)}
cluster.start_nodes(stopped[-1:])
for _ in range(100):
    time.sleep(0.05)
    outputs_kw.add(cluster.http.get_output_kw(0))
cluster.wait_for_output()
is_wrong = not outputs_kw <= {None, 0, 30000} or not cluster.has_output(30000)
report_result(is_wrong, f'outputs_kw={outputs_kw}, expected 0 and then 30000')
