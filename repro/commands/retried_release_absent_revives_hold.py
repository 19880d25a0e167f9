#!/usr/bin/python3
"""`release --absent` fails. A site then writes a hold and is cut off, and a second `release --absent` ends that hold.
Expected (docs/policy.md#commands): the hold stays ended after the repair. --control omits the failed command."""
import time

from harness import firewall
from harness.cluster_file import set_key
from harness.iec104 import send_confirmed_setpoint
from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL

cluster = start_policy_cluster(9, 2, edit_text=lambda text: set_key(text, 'max_excluded', 1))
send_confirmed_setpoint(0, 0)
firewall.isolate_nodes([7, 8])
time.sleep(1)
assert IS_CONTROL or cluster.cli.run_with_address(0, 'release', '--absent', check=False).exit_status == 1
firewall.clear_rules()
time.sleep(1.2)
send_confirmed_setpoint(5, 50000)
firewall.isolate_nodes([5])
cluster.cli.run_with_address(0, 'release', '--absent')
time.sleep(3)
cluster.wait_for_output(0, [0])
firewall.clear_rules()
time.sleep(4)
report_output(cluster, 0, 0)
