#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""bdbd3e2 runs with clocks 8 h ahead. Site 15 holds 40,000 kW, and stops with its three replicas. `release` ends the hold.
bdbd3e2 rewinds the other sites, and those four get `rewind apply` only after the upgrade. Site 0 asks for 70,000 kW, and then for 0 kW.
Expected (N60): the output falls to 0 kW.

Usage: BINARY BDBD3E2_BINARY [--control]. In the control, bdbd3e2 rewinds all sites."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

GROUP = [15, 3, 7, 11]
cluster = Cluster(16, 4, ['--zones', '16'], OLD_BINARY)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=8 * 3600)
cluster.modbus.write_confirmed_proposal(GROUP[0], 40000)
cluster.wait_for_output(40000)
time.sleep(2)
cluster.stop_nodes(GROUP)
cluster.wait_for_output(40000)
cluster.cli.run_with_id(0, 'release')
cluster.wait_for_output(0)
cluster.stop_nodes()
cluster.cli.prepare_rewind()
for i in cluster.ids:
    cluster.binary = BINARY if i in GROUP and not IS_CONTROL else OLD_BINARY
    cluster.cli.apply_rewind(i)
cluster.binary = BINARY
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(0, 70000)
cluster.wait_for_output(70000)
cluster.modbus.write_confirmed_proposal(0, 0)
time.sleep(4)
report_result(cluster.http.get_output_kw(0) != 0, cluster.http.format_status(0) + ' (expected output_kw=0)')
