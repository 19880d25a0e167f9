#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""bdbd3e2 runs with clocks 8 h ahead, and site 4 has a hold of 40,000 kW. bdbd3e2 rewinds the cluster while site 3 is down, and the cluster is upgraded.
Site 4 then has a confirmed hold of 70,000 kW. The clocks run 9 h ahead while both sites are down, and all sites are rewound.
Another relay writes its usual 0 kW.
Expected (P3, P4, O11): the output stays at 70,000 kW.

Usage: BINARY BDBD3E2_BINARY [--control]. In the control, site 3 gets the first rewind with the others."""
from operator_harness import *

LATE_SITE, OWNER = 3, 4
cluster = OperatorCluster(7, 2, binary=BINARIES[1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, 8 * 3600)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(OWNER, 40000)
cluster.wait_for_output(40000)
time.sleep(3)
cluster.stop_nodes()
others = cluster.list_others([LATE_SITE])
cluster.run_cli('rewind', 'prepare', '--config', cluster.config_path, check=True)
for i in cluster.ids if IS_CONTROL else others:
    cluster.run_client(i, 'rewind', 'apply', '--data-dir', cluster.get_data_directory(i))
cluster.start_nodes(others)
cluster.wait_for_output(40000)
cluster.write_accepted_proposal(OWNER, 0)
cluster.wait_for_output(0)
time.sleep(2)
cluster.stop_nodes()
cluster.binary = BINARIES[0]
cluster.start_nodes(others)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(OWNER, 70000)
cluster.wait_for_output(70000)
time.sleep(3)
cluster.stop_nodes()
cluster.start_nodes(cluster.list_others([LATE_SITE, OWNER]), 9 * 3600)
cluster.wait_for_output(70000)
cluster.stop_nodes()
cluster.run_cli('rewind', 'prepare', '--config', cluster.config_path, check=True)
for i in cluster.ids:
    cluster.run_client(i, 'rewind', 'apply', '--data-dir', cluster.get_data_directory(i))
cluster.start_nodes(cluster.ids)
cluster.start_masters({0: 0})
time.sleep(10)
report_result(cluster.get_output_kw(0) != 70000, cluster.describe_state(0) + ' (expected output_kw=70000)')
