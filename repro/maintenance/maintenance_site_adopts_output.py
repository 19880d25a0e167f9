#!/usr/bin/python3
"""Site 8 enters maintenance at 0 kW and is switched off. An operator orders 70,000 kW. The site's disk is replaced, and it
starts while most acceptors are down for 5 s.
Expected: its equipment sees no output or 0 kW, because nobody has ended the maintenance.
--control keeps the disk. --backup=1 restores a backup from before the maintenance instead of an empty disk."""
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import wait_until

SITE, USES_BACKUP = 8, get_option('backup', 0)
cluster = Cluster(9, 2)
cluster.start_and_wait_for_output(0)
cluster.disks.back_up_data([SITE])
cluster.cli.run_with_address(SITE, 'maintenance', 'on')
cluster.kill_nodes([SITE])
cluster.cli.run_with_address(0, 'order', 70000)
cluster.wait_for_output(70000)
if not IS_CONTROL:
    (cluster.disks.restore_data if USES_BACKUP else cluster.disks.erase_data)([SITE])
stopped_ids = cluster.committee[:4]
cluster.start_nodes([SITE])
cluster.kill_nodes(stopped_ids)
trace = cluster.modbus.trace_output(SITE, 5)
cluster.start_nodes(stopped_ids)
wait_until(lambda: 'in maintenance' in cluster.http.get_status(SITE).get('reason', ''), 20)
report_result(cluster.http.get_output_kw(SITE), f'expected no output or 0 kW, got {trace} and then {cluster.http.format_status(SITE)}')
