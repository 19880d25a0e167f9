#!/usr/bin/python3
"""A site with an HTTP hold of 10 s restarts. Its Modbus master writes 90,000 kW, and then 0 kW every second.
Expected (docs/policy.md#absent-and-restarted-sites): the output is 0 kW once the inherited bound has expired. --control omits the restart."""
import time

from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL

cluster = start_policy_cluster()
assert cluster.http.put_proposal(6, 1000, 40).status == 200
if not IS_CONTROL:
    cluster.stop_nodes([6])
    cluster.start_nodes([6])
cluster.wait_for_output(1000)
cluster.modbus.write_confirmed_proposal(6, 90000, timeout_s=20)
cluster.wait_for_output(90000)
for _ in range(25):
    cluster.modbus.write_confirmed_proposal(6, 0, timeout_s=20)
    time.sleep(1)
report_output(cluster, 0, 0)
