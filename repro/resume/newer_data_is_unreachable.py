#!/usr/bin/python3
# Expected failure: SP2
"""All directories are backed up, and an order follows. All sites stop. The acceptors start from their backups, and the other sites stay stopped.
The acceptors have the same disks and datagrams as if no order had followed the backups.

Expected: no acceptor has a valid output without the order. --control restores nothing.
--start=snapshot restores directories that are not recognized as copies. --start=resume erases them, and runs `resume`.
"""
import sys

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, wait_until

ORDER_KW = 50000
cluster = Cluster(6, 1, ['--zones', 6], clients=HTTP_OUTPUTS)
acceptor_ids = cluster.committee
assert len(acceptor_ids) < len(cluster.ids), 'expected a site outside the committee'
start = 'kept' if IS_CONTROL else next((name for name in ('snapshot', 'resume') if f'--start={name}' in sys.argv), 'backup')
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.disks.back_up_data(acceptor_ids)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
cluster.stop_nodes()
if start == 'resume':
    cluster.disks.erase_data(acceptor_ids)
elif start != 'kept':
    cluster.disks.restore_data(acceptor_ids, is_snapshot=start == 'snapshot')
cluster.start_nodes(acceptor_ids)
if start == 'resume':
    wait_until(lambda: cluster.cli.run_with_address(acceptor_ids[0], 'resume', check=False).exit_status == 0, 60, 1)
poll_until(lambda: cluster.has_output(0, acceptor_ids) or cluster.has_output(ORDER_KW, acceptor_ids), 60)
cluster.http.print_statuses(acceptor_ids)
report_result(any(cluster.has_output(0, [i]) for i in acceptor_ids), f'start={start}: expected no valid output below {ORDER_KW} kW')
