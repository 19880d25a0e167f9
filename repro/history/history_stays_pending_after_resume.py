#!/usr/bin/python3
"""Sites 5 and 6, outside the committee, have narrow links. All sites stop, the acceptors' disks are replaced, and the
operator runs `resume`.
Expected: within 60 s, every site has the slots that the running sites 5 and 6 report as decided.
--control gives all sites equal links."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import declare_narrow_links, start_and_resume
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until

cluster = Cluster(7, 1)
survivor = cluster.list_others(cluster.committee)[-1]
if not IS_CONTROL:
    declare_narrow_links(cluster)
cluster.start_and_wait_for_output(0)
first_slot = int(time.time() * 4)
cluster.cli.run_with_address(0, 'order', 70000)
time.sleep(10)
last_slot = int(time.time() * 4) - 4
assert cluster.http.count_pending(survivor, first_slot, last_slot) == 0, f'site {survivor} has pending slots'
cluster.stop_nodes()
time.sleep(3)
start_and_resume(cluster, survivor)
cluster.wait_for_output(70000)
poll_until(lambda: not any(cluster.http.count_pending(i, first_slot, last_slot) for i in cluster.ids), 60, 1)
pending_counts = [cluster.http.count_pending(i, first_slot, last_slot) for i in cluster.ids]
report_result(any(pending_counts), f'expected 0 of {last_slot - first_slot + 1} slots pending at each site, got {pending_counts}')
