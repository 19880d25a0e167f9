#!/usr/bin/python3
# Expected failure: AV1
"""A site loses its key. The operator runs `key generate` there, and applies the result. All data directories are then
restored from earlier backups, and every installed cluster file is still that of `init`.
Expected: that site has a valid output within 15 s. --control keeps the first key."""
import os

from harness.cluster import Cluster
from harness.cluster_file import find_entry
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until

cluster = Cluster(7, 1)
site = cluster.list_others(cluster.committee)[-1]
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.disks.back_up_data(cluster.ids)
cluster.start_nodes(cluster.list_others([site]))
cluster.wait_for_output(0, cluster.list_others([site]))
if not IS_CONTROL:
    os.remove(f'{cluster.directory}/keys/{site}.key')
    document = cluster.cli.show_document(0)
    find_entry(document, site)['public_key'] = cluster.cli.run_with_id(site, 'key', 'generate').stdout.strip()
    cluster.cli.apply_document(0, document)
cluster.stop_nodes()
cluster.disks.restore_data(cluster.ids)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0, cluster.list_others([site]))
is_valid = poll_until(lambda: cluster.has_output(0, [site]), 15)
report_result(not is_valid, f'site={site}: expected a valid output, got {cluster.http.format_status(site)}')
