#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""One acceptor crashes during an order of 60,000 kW. The order is released, and all running sites show a valid 0 kW.
The operator then follows "Going back" of CHANGELOG.md.

Expected: equipment reads 0 kW from the new cluster. Usage: BINARY OLD_BINARY [--control]. The control crashes the acceptor after the release.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.going_back import connect_equipment, start_earlier_cluster
from harness.script import IS_CONTROL, report_result

INIT_FLAGS, ORDER_KW = ['--zones', 7, '--sheddable-kw', 20000], 60000
cluster = Cluster(7, 1, INIT_FLAGS)
cluster.start_and_wait_for_output(0)
crashed_id = cluster.committee[-1]
cluster.cli.run_with_id(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
time.sleep(1)
cluster.kill_nodes([] if IS_CONTROL else [crashed_id])
cluster.cli.run_with_id(0, 'release')
cluster.wait_for_output(0)
time.sleep(1)
cluster.kill_nodes([crashed_id] if IS_CONTROL else [])
time.sleep(10)
# start_earlier_cluster signals every acceptor, so the crashed one needs a process that never opens its directory.
cluster.command_prefix = ['true']
cluster.start_nodes([crashed_id])
print(cluster.cli.run_with_data_directory(crashed_id, 'slots').stdout.splitlines()[-1])
cluster = start_earlier_cluster(cluster, INIT_FLAGS)
outputs_kw = connect_equipment(cluster, cluster.ids)
report_result(any(outputs_kw), f'expected valid outputs of 0 kW, got {outputs_kw}')
