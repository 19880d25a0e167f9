#!/usr/bin/python3
"""Two of four sites that never have a request crash at 0 kW (t = 4), and nothing restarts. The relays of the 20 other sites then shed load.
They raise their value just as a partition separates 10 of them for 4 s. After the repair every write is confirmed, and later all write 0 kW.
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
cluster.kill_nodes(group[:2])
time.sleep(4)
join_threads(start_proposals(cluster, relay_sites, 50000))
cluster.wait_for_output(50000)
if not IS_CONTROL:
    firewall.isolate_nodes([1, 9, 11, 14, 16, 17, 19, 21, 22, 23])
writers = start_proposals(cluster, relay_sites, 60000)
time.sleep(4)
firewall.clear_rules()
join_threads(writers)
report_fall_after_requests_end(cluster, relay_sites, 60000)
