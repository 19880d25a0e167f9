#!/usr/bin/python3
"""One site runs `key replace`. All data directories are then restored from earlier backups, and the installed cluster
file is still that of `init`. The site keeps its new key file.
Expected: every site, that one too, sheds an order of 50,000 kW within 30 s. --control replaces no key."""
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

cluster = Cluster(7, 1)
site = cluster.list_others(cluster.committee)[-1]
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.disks.back_up_data(cluster.ids)
cluster.start_and_wait_for_output(0)
if not IS_CONTROL:
    cluster.cli.run_with_id(site, 'key', 'replace')
cluster.stop_nodes()
cluster.disks.restore_data(cluster.ids)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0, cluster.list_others([site]))
wait_until(lambda: cluster.cli.run_with_address(0, 'order', 50000, check=False).exit_status == 0)
is_shed = poll_until(lambda: cluster.has_output(50000), 30)
report_result(not is_shed, f'site={site}: expected a valid 50000 kW, got {cluster.http.format_status(site)}')
