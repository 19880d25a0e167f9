#!/usr/bin/python3
"""A cluster of 3 adds a site with its own key, and removes site 0, which keeps running. Site 1 replaces its key. It is then restored
from a backup of epoch 1, and site 2 gets an empty disk. Neither can reach the added site with its installed cluster file, so
the operator restarts both with that site's `config show`, as docs/security.md says.

Expected (O2, K5): both start, and return to the order. --control stops site 0 after its removal.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import add_entry, remove_entries
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

ORDER_KW, REMOVED_ID, RESTORED_ID, EMPTY_ID, ADDED_ID, KEY_OVERLAP_S = 50000, 0, 1, 2, 3, 11
members, damaged_ids = [RESTORED_ID, EMPTY_ID, ADDED_ID], [RESTORED_ID, EMPTY_ID]
cluster = Cluster(3, 1, ['--zones', 3], clients=HTTP_OUTPUTS)


def resume_cluster() -> bool:
    cluster.cli.run_with_address(RESTORED_ID, 'resume', check=False)
    return cluster.has_output(ORDER_KW, members)


cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.disks.back_up_data([RESTORED_ID])
document = cluster.cli.show_document(RESTORED_ID)
add_entry(document, public_key=cluster.cli.run_with_id(ADDED_ID, 'key', 'generate').stdout.strip())
cluster.cli.apply_document(RESTORED_ID, document)
cluster.start_nodes([ADDED_ID], config_path=cluster.write_document(document))
cluster.wait_for_output(0)
document = cluster.cli.show_document(RESTORED_ID)
remove_entries(document, [REMOVED_ID])
cluster.cli.apply_document(RESTORED_ID, document)
cluster.http.wait_for_stage(RESTORED_ID, 'stable')
cluster.stop_nodes([REMOVED_ID] if IS_CONTROL else [])
cluster.cli.run_with_id(RESTORED_ID, 'key', 'replace')
time.sleep(KEY_OVERLAP_S)
cluster.cli.run_with_address(RESTORED_ID, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW, members)

cluster.kill_nodes(damaged_ids)
cluster.disks.restore_data([RESTORED_ID])
cluster.disks.erase_data([EMPTY_ID])
cluster.start_nodes(damaged_ids)
time.sleep(10)
cluster.http.print_statuses(damaged_ids)
path = cluster.write_file('shown.yaml', cluster.cli.show_configuration(ADDED_ID))
cluster.stop_nodes(damaged_ids)
cluster.start_nodes(damaged_ids, config_path=path)
time.sleep(5)
errors = {i: cluster.read_log(i).splitlines()[-1].partition('data: ')[2][:100] for i in damaged_ids if cluster.processes[i].poll() is not None}
has_returned = not errors and poll_until(resume_cluster, 25, 1)
report_result(not has_returned, f'expected {ORDER_KW} kW at all members, got has_returned={has_returned} errors={errors}')
