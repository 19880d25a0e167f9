#!/usr/bin/python3
"""confirmation_count rises from 1 to 2 during a hold of 1,000 kW. Two other sites request 80,000 kW. One of them, and the first site, then write 0 kW.
Expected (docs/policy.md#changes-of-the-configuration): one site alone keeps only the 1,000 kW that one site has confirmed.
--control has no hold during the change."""
import time

from harness.cluster_file import set_policy
from harness.iec104 import send_confirmed_setpoint
from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL

cluster = start_policy_cluster()
send_confirmed_setpoint(0, 0)
send_confirmed_setpoint(1, 0 if IS_CONTROL else 1000)
cluster.cli.apply_edit(0, lambda text: set_policy(text, 'confirmation_count: 2'))
send_confirmed_setpoint(2, 80000)
send_confirmed_setpoint(3, 80000)
cluster.wait_for_output(80000)
send_confirmed_setpoint(3, 0)
send_confirmed_setpoint(1, 0)
time.sleep(5)
report_output(cluster, 0, 0 if IS_CONTROL else 1000)
