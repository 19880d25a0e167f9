#!/usr/bin/python3
# Expected failure: N1067
"""A site in maintenance keeps a share of 10,000 kW. It is off during two changes of the configuration, and for 40 days more (by a clock offset).
It returns, shows its share, and restarts. Expected: it still shows its share. --control makes one change.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result

SITE, OFFSET_S, SHARE_KW = 6, 40 * 86400, 10000
cluster = Cluster(7, 1, ['--zones', 3, '--sheddable-kw', 20000])
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_id(0, 'order', 70000)
cluster.wait_for_output(70000)
cluster.cli.run_with_id(SITE, 'maintenance', 'on')
cluster.stop_nodes([SITE])
for min_hold_ms in [1000] if IS_CONTROL else [1000, 2000]:
    cluster.cli.apply_edit(0, lambda text: set_key(text, 'min_hold_ms', min_hold_ms))
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=OFFSET_S)
time.sleep(10)
assert cluster.modbus.read_share_kw(SITE) == SHARE_KW
cluster.stop_nodes([SITE])
cluster.start_nodes([SITE], clock_offset_s=OFFSET_S)
time.sleep(8)
share_kw = cluster.modbus.read_share_kw(SITE)
report_result(share_kw != SHARE_KW, f'expected share_kw={SHARE_KW}, got {share_kw} and output={cluster.modbus.read_output(SITE)}')
