#!/usr/bin/python3
"""While the cluster is disarmed, a relay writes 50,000 kW and then 0 kW. Its site restarts 15 s later, before the repair.
Expected (docs/policy.md#after-an-outage): the ended request sheds nothing. --control omits the restart."""
import time

from harness import firewall
from harness.cluster_file import set_key
from harness.iec104 import send_confirmed_setpoint
from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL

cluster = start_policy_cluster(9, 2, edit_text=lambda text: set_key(text, 'max_excluded', 1))
send_confirmed_setpoint(0, 0)
firewall.isolate_nodes([7, 8])
time.sleep(4)
cluster.modbus.write_confirmed_proposal(3, 50000, timeout_s=20)
time.sleep(1)
cluster.modbus.write_confirmed_proposal(3, 0, timeout_s=20)
time.sleep(15)
if not IS_CONTROL:
    cluster.stop_nodes([3])
    cluster.start_nodes([3])
time.sleep(3)
firewall.clear_rules()
time.sleep(5)
report_output(cluster, 0, 0)
