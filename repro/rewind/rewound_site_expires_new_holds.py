#!/usr/bin/python3
"""A cluster has once been rewound by 8 h. Later, site 3 is down, all others lose their disks, and the operator runs `resume`. Site 3 returns. Site 4 then gets a
confirmed HTTP hold of 70,000 kW for 1 h, and restarts. A relay writes its usual 0 kW.
Expected (P3, P4): the output stays at 70,000 kW.

Usage: BINARY [--control]. The control has no rewind."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

LATE_SITE, OWNER = 3, 4
cluster = Cluster(7, 2)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(OWNER, 0)
if not IS_CONTROL:
    cluster.stop_nodes()
    cluster.start_nodes(cluster.ids, clock_offset_s=8 * 3600)
    cluster.wait_for_output(0)
    cluster.stop_nodes()
    cluster.cli.rewind_directories()
    cluster.start_and_wait_for_output(0)
time.sleep(2)
cluster.stop_nodes()
others = cluster.list_others([LATE_SITE])
cluster.disks.erase_data(others)
cluster.start_nodes(others)
wait_until(lambda: cluster.http.get_status(0).get('armed') or 'gridpact resume' in cluster.http.get_status(0).get('reason', ''))
cluster.cli.run_with_id(0, 'resume', check=False)
cluster.wait_for_output(0)
cluster.http.put_confirmed_proposal(OWNER, 70000, 14400)
cluster.wait_for_output(70000)
cluster.stop_nodes([OWNER])
cluster.start_nodes([OWNER])
cluster.modbus.start_cyclic_writes({0: 0})
time.sleep(3)
cluster.wait_for_output(70000)
cluster.start_nodes([LATE_SITE])
time.sleep(8)
report_result(cluster.http.get_output_kw(0) != 70000, cluster.http.format_status(0) + ' (expected output_kw=70000)')
