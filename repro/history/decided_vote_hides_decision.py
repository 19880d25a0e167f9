#!/usr/bin/python3
"""An acceptor with a replaced disk catches up 0.3 s before a power cut of all (7 controllers, t = 3). One other controller stays down.

The power cut is as in reported_decisions_unreadable.py, and needs root and a loop device.
Expected (B18; docs/guarantees.md, slots "for which 34 equal votes can be read"): each reported decision is readable within 20 s. --control restarts the acceptor with its disk."""
import os
import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

cluster = Cluster(7, 3)
cluster.disks.mount_shared_ext4()
replaced, source, dead = 0, 3, 6
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(source, 17000)
cluster.wait_for_output(17000)
cluster.kill_nodes([replaced])
if not IS_CONTROL:
    cluster.disks.erase_data([replaced])
time.sleep(2)
first_slot = get_slot()
cluster.start_nodes([replaced])
cluster.wait_for_output(17000)
wait_until(lambda: os.path.exists(cluster.get_data_directory(replaced) + '/votes-0'))
time.sleep(0.3)
last_slot = get_slot()
reported = {slot: outcome for slot, outcome in cluster.http.read_outcomes(source, first_slot, last_slot).items() if outcome[0] == 'decided'}
cluster.signal_nodes(cluster.ids, signal.SIGSTOP)
cluster.kill_nodes(cluster.ids)
cluster.disks.discard_shared_unsynced_writes()
time.sleep(2)
cluster.start_nodes(cluster.list_others([dead]))
cluster.wait_for_output(17000)
for _ in range(20):
    time.sleep(1)
    histories = [cluster.http.read_outcomes(i, first_slot, last_slot) for i in cluster.processes]
    missing = [slot for slot, outcome in reported.items() if all(history[slot] != outcome for history in histories)]
    if not missing:
        break
report_result(bool(missing), f'expected all {len(reported)} reported decisions to be readable with 1 controller down; got {len(missing)} that no running controller returns')
