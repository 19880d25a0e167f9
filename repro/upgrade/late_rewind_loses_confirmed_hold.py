#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""bdbd3e2 runs with clocks 8 h ahead. A relay writes its usual 0 kW. One replica of its site stops. The relay then holds 70,000 kW, which the site and two replicas store.
bdbd3e2 rewinds the cluster while those three are down (t = 4). After the upgrade they get `rewind apply` from the new binary, and start. Another relay writes 0 kW.
Expected (P3, O11; docs/rewind.md: step 4 can be run weeks later): the output stays at 70,000 kW.

Usage: BINARY BDBD3E2_BINARY [--control]. In the control, bdbd3e2 runs the late `rewind apply`."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

cluster = Cluster(16, 4, binary=OLD_BINARY)
group = [0, 11, 15, 2]  # A replica group of bdbd3e2.
site, stale_replica, late_sites, observer = group[0], group[3], group[:3], cluster.list_others(group)[0]
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=8 * 3600)
cluster.wait_for_output(0)
cluster.modbus.write_confirmed_proposal(site, 0, timeout_s=20)
time.sleep(3)
cluster.stop_nodes([stale_replica])
cluster.modbus.write_confirmed_proposal(site, 70000, timeout_s=20)
cluster.wait_for_output(70000)
time.sleep(6)
cluster.stop_nodes()
cluster.cli.rewind_directories(cluster.list_others(late_sites))
cluster.start_nodes(cluster.list_others(late_sites))
cluster.wait_for_output(70000)
time.sleep(2)
cluster.stop_nodes()
cluster.binary = OLD_BINARY if IS_CONTROL else BINARY
for i in late_sites:
    cluster.cli.apply_rewind(i)
cluster.binary = BINARY
cluster.start_nodes(cluster.ids)
cluster.modbus.write_confirmed_proposal(observer, 0, timeout_s=20)
time.sleep(8)
summary = cluster.http.get_summary(observer)
report_result(summary['output_kw'] != 70000, f'group={group}; expected output_kw=70000, got {summary}')
