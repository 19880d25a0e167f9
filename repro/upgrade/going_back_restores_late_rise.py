#!/usr/bin/python3
# Upgrades from: 1fb2fd03 55b1d67d
"""A relay writes its request every second. The operator follows "Going back" of CHANGELOG.md during the event. The request
rises from 60,000 to 90,000 kW after the operator has noted the status in step 1, and before the controllers stop.
Expected: no site shows equipment a valid output below its last one.

Usage: BINARY OLD_BINARY [--control]. The control omits the rise.
"""
from harness.cluster import Cluster
from harness.scenarios.going_back import connect_equipment, start_earlier_cluster
from harness.script import IS_CONTROL, report_result

RELAY_SITE, FIRST_KW, RAISED_KW = 4, 60000, 90000
INIT_FLAGS = ['--restore-only-on-release']

cluster = Cluster(7, 1, INIT_FLAGS)
cluster.start_and_wait_for_output(0)
requests_kw = {RELAY_SITE: FIRST_KW}
cluster.modbus.start_cyclic_writes(requests_kw)
cluster.wait_for_output(FIRST_KW)
last_kw = requests_kw[RELAY_SITE] = FIRST_KW if IS_CONTROL else RAISED_KW
cluster.modbus.write_confirmed_proposal(RELAY_SITE, last_kw)
cluster.wait_for_output(last_kw)
cluster = start_earlier_cluster(cluster, INIT_FLAGS)
first_valid_kw = connect_equipment(cluster, cluster.ids)
report_result(min(first_valid_kw) < last_kw, f'expected {last_kw} kW at each site, got first_valid_kw={first_valid_kw}')
