#!/usr/bin/python3
"""With confirmation_count=2, 20 sites shed load and end their requests, while one more site keeps a confirmed hold of 80,000 kW. `config apply` lowers the
count to 1, so that hold raises the output. The 20 sites later request 10,000 kW. Then the one site crashes, which is the only fault.
Expected (docs/guarantees.md#requests: a confirmed hold survives any crashes): the output stays at 80,000 kW. --control leaves the first event out."""
import time

from harness.cluster import Cluster
from harness.scenarios.holds import lower_confirmation_count_after_event, put_confirmed_proposals, report_hold_after_crash

cluster = Cluster(24, 2)
site = cluster.list_others(cluster.committee)[-1]
relay_sites = cluster.list_others([site])[:20]
cluster.edit_cluster_file(lambda text: text.replace('confirmation_count: 1', 'confirmation_count: 2'))
cluster.start_and_wait_for_output(0)
time.sleep(3)
cluster.http.put_confirmed_proposal(site, 80000)
lower_confirmation_count_after_event(cluster, relay_sites, delay_s=4)
cluster.wait_for_output(80000)
time.sleep(6)
put_confirmed_proposals(cluster, relay_sites, 10000)
time.sleep(3)
report_hold_after_crash(cluster, site, 80000)
