#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""A cluster with order_mode: add sheds 40,000 kW for a relay's hold. The operator follows "Going back" of CHANGELOG.md:
step 5 orders the noted output, and step 6 connects the equipment and lets the relay write again.

Expected: the output stays at 40,000 kW. Usage: BINARY OLD_BINARY [--control]. The control has order_mode: max.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_policy
from harness.scenarios.going_back import connect_equipment, start_earlier_cluster
from harness.script import IS_CONTROL, report_result

RELAY_SITE, HOLD_KW = 4, 40000
INIT_FLAGS = ['--zones', 7, '--sheddable-kw', 20000, '--min-hold', '2m']
cluster = Cluster(7, 1, [*INIT_FLAGS, '--order-mode', 'max' if IS_CONTROL else 'add'])
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(RELAY_SITE, HOLD_KW)
cluster.wait_for_output(HOLD_KW)
cluster = start_earlier_cluster(cluster, INIT_FLAGS)
connect_equipment(cluster, cluster.ids)
cluster.modbus.write_confirmed_proposal(RELAY_SITE, HOLD_KW)
time.sleep(2)
step_6_kw = [cluster.read_valid_output(i) for i in cluster.ids]
cluster.cli.run_with_id(0, 'order', 0, '--slot-count', 1)
time.sleep(2)
cluster.cli.apply_edit(0, lambda text: set_policy(text, 'order_mode: add, min_hold_ms: 120000'))
time.sleep(2)
step_7_kw = [cluster.read_valid_output(i) for i in cluster.ids]
report_result(set(step_6_kw + step_7_kw) - {HOLD_KW, None}, f'expected {HOLD_KW} kW, got {step_6_kw} after step 6 and {step_7_kw} after step 7')
