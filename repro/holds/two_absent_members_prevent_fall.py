#!/usr/bin/python3
"""All controllers lose power while 50,000 kW are shed. Two sites that have never had a request stay down (t = 4).
Expected (docs/policy.md#absent-and-restarted-sites): the output follows the only request to 0 kW. --control keeps only one site down.
--first-start: confirmation_count is 2, nothing restarts, and the two sites have never been started.
--one-restart: confirmation_count is 2, the two sites crash at 0 kW, and only a third site restarts."""
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL

is_first_start, is_one_restart = '--first-start' in sys.argv, '--one-restart' in sys.argv
confirmation_count = 2 if is_first_start or is_one_restart else 1
cluster = Cluster(16, 4, ['--confirmation-count', str(confirmation_count)])
group = [11, 15, 2, 0]
absent_sites = group[:1 if IS_CONTROL else 2]
relay_sites = cluster.list_others(group)[:confirmation_count]


def write_proposals(kilowatts):
    for site in relay_sites:
        cluster.http.put_confirmed_proposal(site, kilowatts)


cluster.start_nodes(cluster.list_others(absent_sites if is_first_start else []))
cluster.wait_for_output(0)
time.sleep(3)
if is_one_restart:
    cluster.kill_nodes(absent_sites)
    time.sleep(3)
    cluster.stop_nodes([group[2]])
    cluster.start_nodes([group[2]])
    time.sleep(5)
write_proposals(50000)
cluster.wait_for_output(50000)
if confirmation_count == 1:
    cluster.kill_nodes(cluster.ids)
    cluster.start_nodes(cluster.list_others(absent_sites))
    cluster.wait_for_output(50000)
write_proposals(0)
time.sleep(20)
report_output(cluster, relay_sites[0], 0, '20 s after every request fell to 0 kW')
