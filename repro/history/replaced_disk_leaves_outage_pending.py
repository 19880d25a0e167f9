#!/usr/bin/python3
"""All 9 controllers (t = 1) are down for 5 s. All 5 acceptors return with their disks. Outside the committee, one site stays down, and another returns with an empty disk.

Expected (G21; docs/guarantees.md: recovery needs "all but t of the controllers"): the slots of the outage close within 30 s. In the control, that site keeps its disk.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, poll_until

cluster = Cluster(9, 1, clients=HTTP_ONLY)
replaced_id, dead_id = cluster.list_others(cluster.committee)[-2:]
cluster.start_and_wait_for_output(0)
time.sleep(2)
first_slot = get_slot()
# A read syncs the history, and with it the creation slot of the directory.
for i in cluster.ids:
    cluster.http.read_outcomes(i, first_slot - 4, first_slot)
cluster.kill_nodes(cluster.ids)
time.sleep(5)
cluster.disks.erase_data([] if IS_CONTROL else [replaced_id])
cluster.start_nodes(cluster.list_others([dead_id]))
cluster.wait_for_output(0)
last_slot = get_slot()
is_closed = poll_until(lambda: not any(cluster.http.count_pending(i, first_slot, last_slot) for i in cluster.processes), 30, 1)
report_result(not is_closed, f'expected no pending slot after 30 s; got pending_counts={[cluster.http.count_pending(i, first_slot, last_slot) for i in cluster.processes]}')
