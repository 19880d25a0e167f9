#!/usr/bin/python3
"""Two sites are down, and a third restarts at 0 kW. While another site sheds load, the third one's source requests 30,000 kW and withdraws that.
Both writes are confirmed. That site crashes and the first two return, so one controller is down and no disk is lost.
Expected (docs/policy.md#holds): the output follows the other site to 0 kW. --control leaves the restart out."""
import time

from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL

cluster = Cluster(16, 4)
group = [0, 11, 15]
site, other_site = group[0], cluster.list_others(group)[0]
cluster.start_and_wait_for_output(0)
time.sleep(3)
cluster.kill_nodes(group[1:3])
if not IS_CONTROL:
    cluster.kill_nodes([site])
    cluster.start_nodes([site])
time.sleep(4)
cluster.http.put_confirmed_proposal(other_site, 50000)
cluster.wait_for_output(50000)
statuses = [cluster.http.put_proposal(site, 30000).status]
time.sleep(3)
statuses.append(cluster.http.send_request(site, 'DELETE', '/v1/proposal').status)
time.sleep(3)
assert statuses == [200, 200], f'statuses={statuses}, expected 200 twice'
cluster.kill_nodes([site])
cluster.start_nodes(group[1:3])
cluster.wait_for_output(50000)
time.sleep(4)
cluster.http.put_confirmed_proposal(other_site, 0)
time.sleep(12)
report_output(cluster, other_site, 0, '12 s after the last request fell to 0 kW')
