#!/usr/bin/python3
# Upgrades from: 1fb2fd03 55b1d67d
"""A site enters maintenance at an output of 60,000 kW, and the cluster's output falls to 20,000 kW. The operator follows
"Going back" of CHANGELOG.md. Expected: the site is in maintenance again, and Modbus shows its equipment the share that it had kept, flagged invalid.
Releases before 55b1d67d do not keep that share, so step 6 omits their listener, and Modbus must give no answer.

Usage: BINARY OLD_BINARY [--control]. The control restarts the same cluster after the full stop.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.going_back import connect_equipment, start_earlier_cluster
from harness.script import IS_CONTROL, OLD_BINARY, report_result, run_program
from harness.timing import wait_until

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
keeps_share = IS_CONTROL or '--modbus-source' in run_program(OLD_BINARY, 'node', '--help')
if IS_CONTROL:
    cluster.stop_nodes()
    cluster.start_nodes(cluster.ids)
else:
    cluster = start_earlier_cluster(cluster, INIT_FLAGS, cluster.http.get_status(0)['in_maintenance'])
    connect_equipment(cluster, other_sites)
    if keeps_share:
        cluster.stop_nodes([MAINTENANCE_SITE])
        cluster.start_nodes([MAINTENANCE_SITE])
cluster.wait_for_output(LOWERED_KW, other_sites)
wait_until(lambda: not keeps_share or cluster.modbus.read_output(MAINTENANCE_SITE))
time.sleep(3)
output, maintenance = cluster.modbus.read_output(MAINTENANCE_SITE), cluster.http.get_status(MAINTENANCE_SITE)['maintenance']
share_kw = cluster.modbus.read_share_kw(MAINTENANCE_SITE) if output else None
expected_share_kw = kept_share_kw if keeps_share else None
report_result(output and output.is_valid or share_kw != expected_share_kw or maintenance != 'on',
              f'expected maintenance=on, share_kw={expected_share_kw} and no valid output, got {maintenance=} {share_kw=} {output=}')
