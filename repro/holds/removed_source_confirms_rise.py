#!/usr/bin/python3
"""With confirmation_count 2, a site requests 50,000 kW and is cut off. That source is removed, and one other site requests the same value.
Expected (docs/policy.md#holds): the ended proposal confirms no rise after the repair. --control omits the cut."""
import time

from harness import firewall
from harness.cluster_file import set_sources
from harness.iec104 import send_confirmed_setpoint
from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL

cluster = start_policy_cluster(policy='confirmation_count: 2, restore_only_on_release: true')
send_confirmed_setpoint(0, 0)
send_confirmed_setpoint(2, 0)
send_confirmed_setpoint(6, 50000)
if not IS_CONTROL:
    firewall.isolate_nodes([6])
time.sleep(2)
cluster.cli.apply_edit(0, lambda text: set_sources(text, 6, '[http]'))
send_confirmed_setpoint(1, 50000)
time.sleep(10)
cluster.wait_for_output(0, [0])
firewall.clear_rules()
time.sleep(5)
report_output(cluster, 0, 0)
