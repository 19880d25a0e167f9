#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""bdbd3e2 runs with clocks 8 h ahead. Site 15 holds 40,000 kW, and stops with its three replicas. `release` ends the hold.
bdbd3e2 rewinds the other sites, and those four get `rewind apply` only after the upgrade. Site 0 asks for 70,000 kW, and then for 0 kW.
Expected (N60): the output falls to 0 kW.

Usage: BINARY BDBD3E2_BINARY [--control]. In the control, bdbd3e2 rewinds all sites."""
from operator_harness import *

GROUP = [15, 3, 7, 11]
cluster = OperatorCluster(16, 4, ['--zones', '16'], BINARIES[1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, 8 * 3600)
cluster.write_accepted_proposal(GROUP[0], 40000)
cluster.wait_for_output(40000)
time.sleep(2)
cluster.stop_nodes(GROUP)
cluster.wait_for_output(40000)
cluster.run_client(0, 'release')
cluster.wait_for_output(0)
cluster.stop_nodes()
cluster.run_cli('rewind', 'prepare', '--config', cluster.config_path, check=True)
for i in cluster.ids:
    cluster.binary = BINARIES[0 if i in GROUP and not IS_CONTROL else 1]
    cluster.run_client(i, 'rewind', 'apply', '--data-dir', cluster.get_data_directory(i))
cluster.binary = BINARIES[0]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(0, 70000)
cluster.wait_for_output(70000)
cluster.write_accepted_proposal(0, 0)
time.sleep(4)
report_result(cluster.get_output_kw(0) != 0, cluster.describe_state(0) + ' (expected output_kw=0)')
