#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""bdbd3e2 runs with clocks 8 h ahead. Site 4 has a hold of 40,000 kW. The cluster is rewound by bdbd3e2 while site 3 is down, the relay returns to 0 kW,
and the cluster is upgraded. Site 4 then has a confirmed hold of 70,000 kW, and crashes. Site 3 returns: it gets `rewind apply` ("also weeks or several
rewinds later") from the installed, new binary, and starts. Another relay writes its usual 0 kW.
Expected (P3, P4, O11): the output stays at 70,000 kW.

Usage: BINARY BDBD3E2_BINARY [--control]. In the control, bdbd3e2 runs the late `rewind apply`."""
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
for i in others:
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
cluster.kill_nodes([OWNER])
cluster.binary = BINARIES[1 if IS_CONTROL else 0]
cluster.run_client(LATE_SITE, 'rewind', 'apply', '--data-dir', cluster.get_data_directory(LATE_SITE))
cluster.binary = BINARIES[0]
cluster.start_nodes([LATE_SITE, OWNER])
cluster.start_masters({0: 0})
time.sleep(8)
output_kw = cluster.get_output_kw(0)
print('after the return:', cluster.describe_state(0))
cluster.run_client(0, 'release')
cluster.wait_for_output(0)
cluster.write_accepted_proposal(1, 90000)
cluster.wait_for_output(90000)
cluster.write_accepted_proposal(1, 0)
time.sleep(5)
print('after a release and another event:', cluster.describe_state(0))
actual = output_kw, cluster.get_output_kw(0)
report_result(actual != (70000, 0), f'output_kw after the return, and after a release and another event: {actual} (expected (70000, 0))')
