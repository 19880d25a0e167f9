#!/usr/bin/python3
"""All five acceptors get empty disks while four other controllers keep the history. The operator runs `resume`.
Expected (B18, G19): within 30 s every controller returns the earlier decisions. --control leaves one acceptor its disk."""
from harness import *

cluster = Cluster(9, 1)
observer = cluster.list_others(cluster.committee)[0]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: cluster.put_proposal(observer, 80000)[0] == 200)
cluster.wait_for_output(80000)
reported = cluster.wait_for_decisions(observer, 80000, 20)
first_slot = min(reported)
cluster.kill_nodes(cluster.committee)
cluster.erase_disks(cluster.committee[1:] if IS_CONTROL else cluster.committee)
cluster.start_nodes(cluster.committee)
wait_until(lambda: cluster.run_cli(cluster.committee[1], 'resume')[0] == 0 or cluster.count_valid(80000) == 9)
cluster.wait_for_output(80000)
for _ in range(30):
    time.sleep(1)
    histories = {i: cluster.read_outcomes(i, first_slot, first_slot + 19) for i in cluster.ids}
    differing = {i: sorted({state for state, _ in history.values()}) for i, history in histories.items() if history != reported}
    if not differing:
        break
report_result(bool(differing), f'expected 20 reported decisions at every controller; got other states at {differing}')
