#!/usr/bin/python3
"""A site is removed and keeps running. All members are restored from backups that precede the removal.
The operator stops the removed site 5 s after their start, and runs `resume`.

Expected (docs/deployment.md, Lost disks): the members decide again. --control stops the removed site before their start.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import remove_entries
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(7, 1, ['--zones', 7], clients=HTTP_OUTPUTS)
removed_id = cluster.list_others(cluster.committee)[-1]
members = cluster.list_others([removed_id])


def resume_and_check_output() -> bool:
    cluster.http.send_request(members[0], 'POST', '/v1/resume', timeout_s=1)
    return cluster.has_output(None, members)


cluster.start_and_wait_for_output(0)
document = cluster.cli.show_document(members[0])
cluster.disks.back_up_data(members)
remove_entries(document, [removed_id])
cluster.cli.apply_document(members[0], document | {'max_excluded': min(document['max_excluded'], 2)})
cluster.http.wait_for_stage(members[0], 'stable')
time.sleep(2)
cluster.stop_nodes(None if IS_CONTROL else members)
cluster.disks.restore_data(members)
cluster.start_nodes(members)
time.sleep(5)
cluster.stop_nodes([] if IS_CONTROL else [removed_id])
has_returned = poll_until(resume_and_check_output, 35, 1)
report_result(not has_returned, f'expected a valid output within 35 s, got has_returned={has_returned} '
              f'reason={cluster.http.get_status(members[0]).get("reason")}')
