#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""A site allows two Modbus masters, of which one writes. It holds 50,000 kW during the upgrade of CHANGELOG.md, which names its source, and then writes 0 kW every second.

Expected: the load returns without `release --absent`. Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too.
"""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

SITE, MASTER, HOLD_KW = 6, '127.0.0.5', 50000
cluster = Cluster(7, 1, ['--zones', 3, '--sheddable-kw', 20000], BINARY if IS_CONTROL else OLD_BINARY)
cluster.node_flags = ['--modbus-allow', f'127.0.0.1,{MASTER}']
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(SITE, HOLD_KW, MASTER)
cluster.wait_for_output(HOLD_KW)
time.sleep(2)
cluster.stop_nodes(cluster.committee)
cluster.stop_nodes()
cluster.binary = BINARY
cluster.node_flags += ['--modbus-source', f'modbus={MASTER}']
cluster.start_and_wait_for_output(HOLD_KW)
results = []
for kilowatts in [HOLD_KW] * 3 + [0] * 10:
    results.append(cluster.modbus.write_proposal(SITE, kilowatts, MASTER))
    time.sleep(1)
output_kw = cluster.read_valid_output(0)
report_result(output_kw != 0, f'expected 0 kW, got {output_kw} kW after writes with {results=}')
