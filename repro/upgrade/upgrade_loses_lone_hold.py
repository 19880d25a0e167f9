#!/usr/bin/python3
# Upgrades from: bdbd3e2 1fb2fd03 55b1d67d
"""With confirmation_count 2, site 6 alone holds 80,000 kW, which sheds nothing. It stays down after the upgrade.
Sites 4 and 5 then ask for 50,000 kW, and site 5 returns to 0 kW.
Expected: the output stays at 50,000 kW, which the sites 4 and 6 confirm, until `release --absent`.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

cluster = Cluster(7, 1, ['--confirmation-count', '2'], BINARY if IS_CONTROL else OLD_BINARY)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(6, 80000)
time.sleep(2)
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.list_others([6]))
cluster.wait_for_output(0)
requested = {4: 50000, 5: 50000}
cluster.modbus.start_cyclic_writes(requested)
cluster.wait_for_output(50000)
requested[5] = 0
time.sleep(5)
output_kw = cluster.http.get_output_kw(0)
cluster.cli.run_with_id(0, 'release', '--absent')
cluster.wait_for_output(0)
report_result(output_kw != 50000, f'output_kw={output_kw} (expected 50000)')
