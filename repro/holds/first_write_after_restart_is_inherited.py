#!/usr/bin/python3
"""A site with an IEC 104 hold of 20,000 kW restarts. Its Modbus master writes 90,000 kW as soon as that is accepted, and later 0 kW.
Expected (docs/policy.md#absent-and-restarted-sites): the output returns to 20,000 kW. --control writes 3 s after the restart."""
import time

from harness.iec104 import send_confirmed_setpoint
from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL

cluster = start_policy_cluster()
send_confirmed_setpoint(6, 20000)
time.sleep(1)
cluster.kill_nodes([6])
cluster.start_nodes([6])
time.sleep(3 if IS_CONTROL else 0)
cluster.modbus.write_confirmed_proposal(6, 90000, timeout_s=20)
time.sleep(3)
cluster.modbus.write_confirmed_proposal(6, 0, timeout_s=20)
time.sleep(5)
report_output(cluster, 0, 20000)
