#!/usr/bin/python3
"""The relays of 20 of 24 sites shed load, and raise their value just as a partition separates 10 of them for 4 s. At its end, two of the four sites
without a request crash (t = 4). Nothing restarts. After the repair every write is confirmed, and later all write 0 kW.
Expected (docs/policy.md#absent-and-restarted-sites): the output falls to 0 kW. --control leaves the partition out."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.holds import report_fall_after_requests_end, start_proposals
from harness.script import IS_CONTROL
from harness.timing import join_threads

cluster = Cluster(24, 4)
group = [20, 18, 5, 8]
relay_sites = cluster.list_others(group)
cluster.start_and_wait_for_output(0)
time.sleep(4)
join_threads(start_proposals(cluster, relay_sites, 50000))
cluster.wait_for_output(50000)
isolated_ids = [1, 9, 11, 14, 16, 17, 19, 21, 22, 23]
if not IS_CONTROL:
    firewall.isolate_nodes(isolated_ids)
writers = start_proposals(cluster, relay_sites, 60000)
time.sleep(4)
cluster.kill_nodes(group[:2])
firewall.clear_rules()
join_threads(writers)
report_fall_after_requests_end(cluster, relay_sites, 60000)
