#!/usr/bin/python3
"""confirmation_count rises from 1 to 2 during a hold of 1,000 kW. Two other sites request 80,000 kW. One of them, and the first site, then write 0 kW.
Expected (docs/policy.md#changes-of-the-configuration): one site alone keeps only the 1,000 kW that one site has confirmed.
--control has no hold during the change."""
from hold_cluster import *

cluster = HoldCluster()
cluster.write_iec104(0, 0)
cluster.write_iec104(1, 0 if IS_CONTROL else 1000)
assert cluster.apply_configuration(0, lambda text: set_policy(text, 'confirmation_count: 2'))[0] == 0
cluster.write_iec104(2, 80000)
cluster.write_iec104(3, 80000)
cluster.wait_for_output(80000)
cluster.write_iec104(3, 0)
cluster.write_iec104(1, 0)
time.sleep(5)
cluster.report_output(0 if IS_CONTROL else 1000)
