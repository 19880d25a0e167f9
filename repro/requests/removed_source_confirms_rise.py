#!/usr/bin/python3
"""With confirmation_count 2, a site requests 50,000 kW and is cut off. That source is removed, and one other site requests the same value.
Expected (docs/policy.md#holds): the ended proposal confirms no rise after the repair. --control omits the cut."""
from hold_cluster import *

cluster = HoldCluster(policy='confirmation_count: 2, restore_only_on_release: true')
cluster.write_iec104(0, 0)
cluster.write_iec104(2, 0)
cluster.write_iec104(6, 50000)
if not IS_CONTROL:
    cluster.isolate_nodes([6])
time.sleep(2)
assert cluster.apply_configuration(0, lambda text: set_sources(text, 6, '[http]'))[0] == 0
cluster.write_iec104(1, 50000)
time.sleep(10)
cluster.wait_for_output(0, [0])
cluster.clear_rules()
time.sleep(5)
cluster.report_output(0)
