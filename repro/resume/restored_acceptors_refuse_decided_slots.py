#!/usr/bin/python3
"""The acceptors are backed up, and then decide a changing proposal for 40 s. All are restored from the file backups, which
they recognize as copies. One other site keeps running, and has the whole history. --sites=N and --faults=T set the size.

Expected (G1, O6, and "a known loss of data is never evidence" in docs/protocol/recovery.md): each slot that was read as
decided reads so again, or as pending. --control gives the acceptors empty disks instead.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, wait_until

size = get_option('sites', 4)
cluster = Cluster(size, get_option('faults', 1), ['--zones', size], clients=HTTP_OUTPUTS)
survivor = cluster.list_others(cluster.committee)[0]
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.disks.back_up_data(cluster.committee)
cluster.http.put_confirmed_proposal(survivor, 1000)
cluster.wait_for_output(1000)
first_slot = get_slot()
for step in range(get_option('steps', 160)):
    cluster.http.put_proposal(survivor, 1000 + step)
    time.sleep(0.2)
cluster.http.put_confirmed_proposal(survivor, 2000)
cluster.wait_for_output(2000)
last_slot = get_slot() - 8
before = cluster.http.read_outcomes(survivor, first_slot, last_slot)

cluster.kill_nodes(cluster.committee)
if IS_CONTROL:
    cluster.disks.erase_data(cluster.committee)
else:
    cluster.disks.restore_data(cluster.committee)
time.sleep(2)
cluster.start_nodes(cluster.committee)
if IS_CONTROL:
    wait_until(lambda: cluster.cli.run_with_address(0, 'resume', check=False).exit_status == 0, interval_s=1)
cluster.wait_for_output(2000)
time.sleep(8)
conflict_counts = {i: sum(before[slot][0] == 'decided' and outcome[0] != 'pending' and outcome != before[slot]
                          for slot, outcome in cluster.http.read_outcomes(i, first_slot, last_slot).items()) for i in cluster.ids}
report_result(any(conflict_counts.values()), f'expected no second outcome in {len(before)} slots, got conflict_counts={conflict_counts}')
