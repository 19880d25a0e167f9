#!/usr/bin/python3
# Upgrades from: 1fb2fd03 55b1d67d
"""The controllers run with --modbus-source, which "Upgrade" of CHANGELOG.md tells the operator to add. The operator follows
"Going back" during an event. Expected: each controller starts, and shows the output.

Usage: BINARY OLD_BINARY [--control]. The control runs without that flag.
"""
from harness.cluster import Cluster
from harness.scenarios.going_back import connect_equipment, start_earlier_cluster
from harness.script import IS_CONTROL, report_result

RELAY_SITE, REQUEST_KW = 4, 60000
usual_flags = [] if IS_CONTROL else [('--modbus-source', 'modbus=127.0.0.1')]

cluster = Cluster(7, 1)
cluster.start_nodes(cluster.ids, flags=['='.join(flag) for flag in usual_flags])
cluster.wait_for_output(0)
cluster.modbus.write_confirmed_proposal(RELAY_SITE, REQUEST_KW)
cluster.wait_for_output(REQUEST_KW)
cluster = start_earlier_cluster(cluster, [])
outputs_kw = connect_equipment(cluster, cluster.ids, usual_flags)
report_result(set(outputs_kw) != {REQUEST_KW}, f'expected {REQUEST_KW} kW at each site, got outputs_kw={outputs_kw}')
