#!/usr/bin/python3
"""Every site replaces its key, and one does so twice. All data directories are then restored from earlier backups, and
the installed cluster file is still that of `init`. One site restarts. Each then runs `key replace`, as its status advises.

Expected (O6): the outputs become valid after each step, and no site has a problem with its key at the end. --control replaces no key at first.
"""
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until

cluster = Cluster(3, 1)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.disks.back_up_data(cluster.ids)
cluster.start_and_wait_for_output(0)
for i in [] if IS_CONTROL else [0, 1, 2, 1]:
    cluster.cli.run_with_id(i, 'key', 'replace')
    cluster.wait_for_output(0)
cluster.stop_nodes()
cluster.disks.restore_data(cluster.ids)
cluster.start_nodes(cluster.ids)
if not poll_until(lambda: cluster.has_output(0), 30):
    report_result(True, f'expected valid outputs after the restore, got {cluster.http.format_status(0)}')
cluster.kill_nodes([0])
cluster.start_nodes([0])
for i in cluster.ids:
    cluster.wait_for_output(0)
    cluster.cli.run_with_id(i, 'key', 'replace')
is_repaired = poll_until(lambda: cluster.has_output(0) and not any('site_key' in str(cluster.http.get_status(i)) for i in cluster.ids), 20)
report_result(not is_repaired, f'expected no problem with a key, got {cluster.http.get_status(0).get("host_problems")}')
