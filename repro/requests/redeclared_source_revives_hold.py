#!/usr/bin/python3
"""A site with a hold is cut off while its sources are removed and then declared again.
Expected (docs/policy.md#holds): the ended hold sheds nothing after the repair. --control omits the cut."""
from hold_cluster import *

cluster = HoldCluster()
cluster.write_modbus(0, 0)
cluster.write_iec104(6, 50000)
cluster.wait_for_output(50000)
if not IS_CONTROL:
    cluster.isolate_nodes([6])
time.sleep(2)
for sources in '[]', '[http, modbus, iec104]':
    assert cluster.apply_configuration(0, lambda text: set_sources(text, 6, sources))[0] == 0
    cluster.wait_for_output(0, [0])
    time.sleep(2)
cluster.clear_rules()
time.sleep(6)
cluster.report_output(0)
