#!/usr/bin/python3
"""A site with an IEC 104 hold of 20,000 kW restarts. Its Modbus master writes 90,000 kW as soon as that is accepted, and later 0 kW.
Expected (docs/policy.md#absent-and-restarted-sites): the output returns to 20,000 kW. --control writes 3 s after the restart."""
from hold_cluster import *

cluster = HoldCluster()
cluster.write_iec104(6, 20000)
time.sleep(1)
cluster.kill_nodes([6])
cluster.start_nodes([6])
time.sleep(3 if IS_CONTROL else 0)
cluster.write_modbus(6, 90000)
time.sleep(3)
cluster.write_modbus(6, 0)
time.sleep(5)
cluster.report_output(20000)
