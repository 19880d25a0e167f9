#!/usr/bin/python3
# Upgrades from: bdbd3e2 1fb2fd03
"""Under the old release, the cluster runs with clocks 8 h ahead, and site 5 places a hold of 40,000 kW. The new release rewinds the directories before its first start.
The acceptors' directories are replaced by empty ones, and the operator runs `resume` and `release`. Another site then asks for 70,000 kW, and lowers that to 0.
Expected (P9): the output falls to 0 kW.

Usage: BINARY OLD_BINARY [--control]. The control runs with correct clocks, and resumes without a rewind."""
from operator_harness import *

cluster = OperatorCluster(9, 1, binary=BINARIES[1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, 0 if IS_CONTROL else 8 * 3600)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(5, 40000)
cluster.wait_for_output(40000)
time.sleep(2)
cluster.stop_nodes()
cluster.binary = BINARIES[0]
if not IS_CONTROL:
    cluster.rewind_directories()
cluster.erase_disks(cluster.committee)
cluster.start_nodes(cluster.ids)
wait_until(lambda: 'gridpact resume' in cluster.get_status(8).get('reason', ''))
cluster.run_client(8, 'resume')
cluster.wait_for_output(40000)
cluster.run_client(8, 'release')
cluster.wait_for_output(0)
time.sleep(2)
cluster.write_accepted_proposal(7, 70000)
cluster.wait_for_output(70000)
cluster.start_masters({7: 0})
time.sleep(8)
output_kw = cluster.get_output_kw(8)
report_result(output_kw != 0, f'output_kw={output_kw} 8 s after the only request since the release fell to 0 kW (expected 0)')
