#!/usr/bin/python3
# Upgrades from: bdbd3e2 1fb2fd03 55b1d67d
"""Under the old release, the cluster runs with clocks 8 h ahead, and site 5 places a hold of 40,000 kW. The new release rewinds the directories before its first start.
The acceptors' directories are replaced by empty ones, and the operator runs `resume` and `release`. Another site then asks for 70,000 kW, and lowers that to 0.
Expected (P9): the output falls to 0 kW.

Usage: BINARY OLD_BINARY [--control]. The control runs with correct clocks, and resumes without a rewind."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

cluster = Cluster(9, 1, binary=OLD_BINARY)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 8 * 3600)
cluster.wait_for_output(0)
cluster.modbus.write_confirmed_proposal(5, 40000)
cluster.wait_for_output(40000)
time.sleep(2)
cluster.stop_nodes()
cluster.binary = BINARY
if not IS_CONTROL:
    cluster.cli.rewind_directories()
start_and_resume(cluster, 8)
cluster.wait_for_output(40000)
cluster.cli.run_with_id(8, 'release')
cluster.wait_for_output(0)
time.sleep(2)
cluster.modbus.write_confirmed_proposal(7, 70000)
cluster.wait_for_output(70000)
cluster.modbus.start_cyclic_writes({7: 0})
time.sleep(8)
output_kw = cluster.http.get_output_kw(8)
report_result(output_kw != 0, f'output_kw={output_kw} 8 s after the only request since the release fell to 0 kW (expected 0)')
