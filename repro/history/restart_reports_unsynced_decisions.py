#!/usr/bin/python3
"""A site outside the committee loses its link, and its process is killed and restarted. A client reads its last slots. The site then loses power.

Expected (B18; docs/storage.md: "Before the API reports a decision, the history is synced"): it still reports those decisions after the power cut.
--control: no restart before the read.
"""
import os
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, wait_until

cluster = Cluster(8, 1, clients=HTTP_ONLY)
# The first periodic sync of this ID comes 25 s after its start.
site = 7
cluster.disks.mount_ext4(site)
cluster.start_nodes(cluster.ids)
cluster.http.put_confirmed_proposal(0, 5000)
cluster.wait_for_output(5000, cluster.list_others([site]))
time.sleep(2)
first = get_slot()
time.sleep(4)
last = get_slot() - 2
firewall.isolate_nodes([site])
if not IS_CONTROL:
    cluster.kill_nodes([site])
    cluster.start_nodes([site])
wait_until(lambda: cluster.http.get_status(site))
reported = {slot: outcome for slot, outcome in cluster.http.read_outcomes(site, first, last).items() if outcome[0] == 'decided'}
assert reported, 'expected decided slots before the power cut'
time.sleep(float(os.environ.get('DELAY_S', 1)))
cluster.cut_power([site])
cluster.start_nodes([site])
wait_until(lambda: cluster.http.get_status(site))
outcomes = cluster.http.read_outcomes(site, first, last)
lost_slots = [slot for slot in reported if outcomes[slot] != reported[slot]]
report_result(lost_slots, f'expected all {len(reported)} reported decisions after the power cut; got lost_count={len(lost_slots)} states={set(outcomes.values())}')
