#!/usr/bin/python3
"""Site 4 holds 90,000 kW and crashes. `release` ends that hold, and 17 sites request 70,000 kW. The running sites then start with clocks that are
72 years ahead, and the cluster is rewound (docs/rewind.md). Every site starts, and the 17 write 0 kW.
Expected (P9; CHANGELOG.md: "A hold that has ended no longer returns ... after a rewind"): the output falls to 0 kW.

Usage: BINARY [--control]. In the control, the clocks are 30 years ahead."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

YEAR_S = 31557600
HOLDERS = range(5, 22)
cluster = Cluster(22, 1)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(4, 90000)
cluster.wait_for_output(90000)
time.sleep(1.5)
cluster.kill_nodes([4])
time.sleep(1.5)
cluster.cli.run_with_id(0, 'release')
cluster.wait_for_output(0)
for site in HOLDERS:
    cluster.modbus.write_confirmed_proposal(site, 70000)
cluster.wait_for_output(70000)
time.sleep(2)
cluster.stop_nodes()
cluster.start_nodes(cluster.list_others([4]), clock_offset_s=(30 if IS_CONTROL else 72) * YEAR_S)
cluster.wait_for_output(70000)
time.sleep(2)
cluster.stop_nodes()
time.sleep(1.5)
cluster.cli.rewind_directories()
cluster.start_and_wait_for_output(70000)
time.sleep(3)
for site in HOLDERS:
    cluster.modbus.write_confirmed_proposal(site, 0)
time.sleep(5)
report_result(cluster.http.get_output_kw(0) != 0, cluster.http.format_status(0) + ' (expected output_kw=0)')
