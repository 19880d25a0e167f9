#!/usr/bin/python3
"""A site with a hold is cut off while its sources are removed and then declared again.
Expected (docs/policy.md#holds): the ended hold sheds nothing after the repair. --control omits the cut."""
import time

from harness import firewall
from harness.cluster_file import set_sources
from harness.iec104 import send_confirmed_setpoint
from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL

cluster = start_policy_cluster()
cluster.modbus.write_confirmed_proposal(0, 0, timeout_s=20)
send_confirmed_setpoint(6, 50000)
cluster.wait_for_output(50000)
if not IS_CONTROL:
    firewall.isolate_nodes([6])
time.sleep(2)
for sources in '[]', '[http, modbus, iec104]':
    cluster.cli.apply_edit(0, lambda text: set_sources(text, 6, sources))
    cluster.wait_for_output(0, [0])
    time.sleep(2)
firewall.clear_rules()
time.sleep(6)
report_output(cluster, 0, 0)
