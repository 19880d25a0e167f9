#!/usr/bin/python3
"""A cluster has once been rewound by 8 h. Later, site 3 is down, all others lose their disks, and the operator runs `resume`. Site 3 returns. Site 4 then gets a
confirmed HTTP hold of 70,000 kW for 1 h, and restarts. A relay writes its usual 0 kW.
Expected (P3, P4): the output stays at 70,000 kW.

Usage: BINARY [--control]. The control has no rewind."""
from operator_harness import *

LATE_SITE, OWNER = 3, 4
cluster = OperatorCluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(OWNER, 0)
if not IS_CONTROL:
    cluster.stop_nodes()
    cluster.start_nodes(cluster.ids, 8 * 3600)
    cluster.wait_for_output(0)
    cluster.stop_nodes()
    cluster.rewind_directories()
    cluster.start_nodes(cluster.ids)
    cluster.wait_for_output(0)
time.sleep(2)
cluster.stop_nodes()
others = cluster.list_others([LATE_SITE])
cluster.erase_disks(others)
cluster.start_nodes(others)
wait_until(lambda: cluster.get_status(0).get('armed') or 'gridpact resume' in cluster.get_status(0).get('reason', ''))
cluster.run_client(0, 'resume', check=False)
cluster.wait_for_output(0)
wait_until(lambda: cluster.put_proposal(OWNER, 70000, 14400)[0] == 200)
cluster.wait_for_output(70000)
cluster.stop_nodes([OWNER])
cluster.start_nodes([OWNER])
cluster.start_masters({0: 0})
time.sleep(3)
cluster.wait_for_output(70000)
cluster.start_nodes([LATE_SITE])
time.sleep(8)
report_result(cluster.get_output_kw(0) != 70000, cluster.describe_state(0) + ' (expected output_kw=70000)')
