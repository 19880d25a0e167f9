#!/usr/bin/python3
# Upgrades from: 1fb2fd03 55b1d67d
"""A site enters maintenance at an output of 60,000 kW, and the cluster's output falls to 20,000 kW. The operator follows
"Going back" of CHANGELOG.md. Expected: the site is in maintenance again, and Modbus gives its equipment no answer.
The new cluster does not keep the site's share, which is why step 6 omits its listener. Only the control compares the share.

Usage: BINARY OLD_BINARY [--control]. The control restarts the same cluster after the full stop.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.going_back import connect_equipment, start_earlier_cluster
from harness.script import IS_CONTROL, report_result

RELAY_SITE, MAINTENANCE_SITE, FIRST_KW, LOWERED_KW = 4, 3, 60000, 20000
INIT_FLAGS = ['--zones', 7, '--sheddable-kw', 20000]

cluster = Cluster(7, 1, INIT_FLAGS)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(RELAY_SITE, FIRST_KW)
cluster.wait_for_output(FIRST_KW)
cluster.cli.run_with_id(MAINTENANCE_SITE, 'maintenance', 'on')
cluster.modbus.write_confirmed_proposal(RELAY_SITE, LOWERED_KW)
other_sites = cluster.list_others([MAINTENANCE_SITE])
cluster.wait_for_output(LOWERED_KW, other_sites)
kept_share_kw = cluster.modbus.read_share_kw(MAINTENANCE_SITE)
if IS_CONTROL:
    cluster.stop_nodes()
    cluster.start_nodes(cluster.ids)
else:
    cluster = start_earlier_cluster(cluster, INIT_FLAGS, cluster.http.get_status(0)['in_maintenance'])
    connect_equipment(cluster, other_sites)
cluster.wait_for_output(LOWERED_KW, other_sites)
time.sleep(3)
output, maintenance = cluster.modbus.read_output(MAINTENANCE_SITE), cluster.http.get_status(MAINTENANCE_SITE)['maintenance']
is_changed = output and (output.is_valid or cluster.modbus.read_share_kw(MAINTENANCE_SITE) != kept_share_kw)
report_result(is_changed or maintenance != 'on', f'expected maintenance=on and no valid output, got maintenance={maintenance} output={output}')
