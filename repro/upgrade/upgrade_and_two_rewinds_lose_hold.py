#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""bdbd3e2 runs with clocks 8 h ahead. After a `release`, site 15 holds 80,000 kW, and stops with its three replicas. The others are upgraded
while the clocks are ahead, and rewound. Their clocks run ahead again, and all sites are rewound. Site 15 has lost its disk. Site 0 writes 0 kW.
Expected (N235): the output stays at 80,000 kW.

Usage: BINARY BDBD3E2_BINARY [--control]. The control keeps the disk of site 15."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

GROUP = [15, 3, 7, 11]
cluster = Cluster(16, 4, ['--zones', '16'], OLD_BINARY)
others = cluster.list_others(GROUP)


def run_others(clock_offset_s):
    cluster.start_nodes(others, clock_offset_s=clock_offset_s)
    cluster.wait_for_output(80000)
    cluster.stop_nodes()


cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=8 * 3600)
cluster.wait_for_output(0)
cluster.cli.run_with_id(0, 'release')
cluster.modbus.write_confirmed_proposal(GROUP[0], 80000)
cluster.wait_for_output(80000)
time.sleep(2)
cluster.stop_nodes()
cluster.binary = BINARY
run_others(8 * 3600)
cluster.cli.rewind_directories(others)
run_others(9 * 3600)
cluster.cli.rewind_directories()
cluster.disks.erase_data([] if IS_CONTROL else GROUP[:1])
cluster.start_nodes(cluster.ids)
cluster.modbus.write_confirmed_proposal(0, 0)
time.sleep(5)
report_result(cluster.count_valid(80000) != 16, cluster.http.format_status(0) + ' (expected a valid output_kw=80000 at every site)')
