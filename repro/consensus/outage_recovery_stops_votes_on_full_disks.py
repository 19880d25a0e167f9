#!/usr/bin/python3
"""Other files fill the disks of the acceptors. The cluster is stopped cleanly, and started 2 hours later (a clock offset replaces the wait).

Expected (O17, G21; "A full disk stops no votes for 4.5 hours"): no disk stays failed, and a new request is shed. The control has no such pause.
"""
from harness import *

OUTAGE_S = 0 if IS_CONTROL else 7200

cluster = Cluster(7, 1)
full_ids = cluster.committee
for i in full_ids:
    cluster.mount_ext4(i)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: all(os.path.exists(cluster.get_data_directory(i) + '/overflow') for i in full_ids))
for i in full_ids:
    cluster.fill_disk(i)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
cluster.start_nodes(cluster.ids, OUTAGE_S)
time.sleep(20)
status, _ = cluster.put_proposal(6, 50000)
is_shed = poll_until(lambda: cluster.has_valid_output(6, 50000), 15)
failed_ids = [i for i in full_ids if not poll_until(lambda: cluster.get_status(i).get('voting_problem') == '', 10)]
report_result(not is_shed or bool(failed_ids), f'expected a valid 50000 kW and no voting problem; got is_shed={is_shed} http_status={status} failed_ids={failed_ids} '
              f'failure_count={sum(cluster.read_log(i).count("disk failed") for i in full_ids)}')
