#!/usr/bin/python3
"""Other files fill the disks of the acceptors. The cluster is stopped cleanly, and started 2 hours later (a clock offset replaces the wait).

Expected (O17, G21; "A full disk stops no votes for 4.5 hours"): no disk stays failed, and a new request is shed. The control has no such pause.
"""
import os
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import poll_until, wait_until

OUTAGE_S = 0 if IS_CONTROL else 7200

cluster = Cluster(7, 1, clients=HTTP_ONLY)
full_ids = cluster.committee
for i in full_ids:
    cluster.disks.mount_ext4(i)
cluster.start_and_wait_for_output(0)
wait_until(lambda: all(os.path.exists(cluster.get_data_directory(i) + '/overflow') for i in full_ids))
for i in full_ids:
    cluster.disks.fill_disk(i)
cluster.stop_nodes(cluster.ids)
cluster.start_nodes(cluster.ids, clock_offset_s=OUTAGE_S)
time.sleep(20)
status, _ = cluster.http.put_proposal(6, 50000)
is_shed = poll_until(lambda: cluster.has_output(50000, [6]), 15)
failed_ids = [i for i in full_ids if not poll_until(lambda: cluster.http.get_status(i).get('voting_problem') == '', 10)]
report_result(not is_shed or bool(failed_ids), f'expected a valid 50000 kW and no voting problem; got is_shed={is_shed} http_status={status} failed_ids={failed_ids} '
              f'failure_count={sum(cluster.read_log(i).count("disk failed") for i in full_ids)}')
