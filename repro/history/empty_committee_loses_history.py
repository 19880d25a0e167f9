#!/usr/bin/python3
"""All five acceptors get empty disks while four other controllers keep the history. The operator runs `resume`.
Expected (B18, G19): within 30 s every controller returns the earlier decisions. --control leaves one acceptor its disk."""
import time

from harness.cluster import Cluster
from harness.scenarios.history import wait_for_decisions
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(9, 1)
observer = cluster.list_others(cluster.committee)[0]
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(observer, 80000)
cluster.wait_for_output(80000)
reported = wait_for_decisions(cluster, observer, 80000, 20)
first_slot = min(reported)
cluster.kill_nodes(cluster.committee)
cluster.disks.erase_data(cluster.committee[1:] if IS_CONTROL else cluster.committee)
cluster.start_nodes(cluster.committee)
wait_until(lambda: cluster.cli.run_with_address(cluster.committee[1], 'resume', check=False).exit_status == 0 or cluster.count_valid(80000) == 9)
cluster.wait_for_output(80000)
for _ in range(30):
    time.sleep(1)
    histories = {i: cluster.http.read_outcomes(i, first_slot, first_slot + 19) for i in cluster.ids}
    differing = {i: sorted({state for state, _ in history.values()}) for i, history in histories.items() if history != reported}
    if not differing:
        break
report_result(bool(differing), f'expected 20 reported decisions at every controller; got other states at {differing}')
