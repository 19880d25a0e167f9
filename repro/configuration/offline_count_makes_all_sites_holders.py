#!/usr/bin/python3
"""No site has ever had a request. After a clean stop, `config offline` raises confirmation_count from 1 to 2. Two sites stay down.
Two other sites later request 50,000 kW and then 0 kW. Expected (docs/policy.md#holds: a fall waits only for sites that have had a hold): the
output falls to 0 kW. --control makes the change with `config apply` before the stop."""
import time

from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL

cluster = Cluster(16, 4)
group = [11, 15]
relay_sites = [1, 3]


def raise_count(text):
    return text.replace('confirmation_count: 1', 'confirmation_count: 2')


def write_proposals(kilowatts):
    for site in relay_sites:
        cluster.http.put_confirmed_proposal(site, kilowatts)


cluster.start_and_wait_for_output(0)
time.sleep(3)
if IS_CONTROL:
    cluster.cli.apply_edit(0, raise_count)
    time.sleep(3)
else:
    edited_path = cluster.cli.write_edit(0, raise_count)
cluster.stop_nodes(cluster.ids)
if not IS_CONTROL:
    cluster.cli.apply_offline(0, edited_path)
cluster.start_nodes(cluster.list_others(group))
cluster.wait_for_output(0)
time.sleep(15)
write_proposals(50000)
cluster.wait_for_output(50000)
write_proposals(0)
time.sleep(12)
report_output(cluster, relay_sites[0], 0, '12 s after every request fell to 0 kW')
