#!/usr/bin/python3
"""While the cluster is disarmed, a relay writes 50,000 kW and then 0 kW. Its site restarts 15 s later, before the repair.
Expected (docs/policy.md#after-an-outage): the ended request sheds nothing. --control omits the restart."""
from hold_cluster import *

cluster = HoldCluster(9, 2, edit_text=lambda text: set_max_excluded(text, 1))
cluster.write_iec104(0, 0)
cluster.isolate_nodes([7, 8])
time.sleep(4)
cluster.write_modbus(3, 50000)
time.sleep(1)
cluster.write_modbus(3, 0)
time.sleep(15)
if not IS_CONTROL:
    cluster.kill_nodes([3], signal.SIGTERM)
    cluster.start_nodes([3])
time.sleep(3)
cluster.clear_rules()
time.sleep(5)
cluster.report_output(0)
