#!/usr/bin/python3
"""A site with an HTTP hold of 10 s restarts. Its Modbus master writes 90,000 kW, and then 0 kW every second.
Expected (docs/policy.md#absent-and-restarted-sites): the output is 0 kW once the inherited bound has expired. --control omits the restart."""
from hold_cluster import *

cluster = HoldCluster()
assert cluster.put_proposal(6, 1000, 40)[0] == 200
if not IS_CONTROL:
    cluster.kill_nodes([6], signal.SIGTERM)
    cluster.start_nodes([6])
cluster.wait_for_output(1000)
cluster.write_modbus(6, 90000)
cluster.wait_for_output(90000)
for _ in range(25):
    cluster.write_modbus(6, 0)
    time.sleep(1)
cluster.report_output(0)
