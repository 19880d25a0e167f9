#!/usr/bin/python3
"""With confirmation_count=2, 20 sites shed load and end their requests. One more site has a confirmed Modbus hold of 80,000 kW, which its master wrote once.
`config apply` lowers the count to 1. The 20 sites request 80,000 kW and then 10,000 kW, so that hold alone keeps the output. Then its site crashes.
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
cluster.modbus.write_confirmed_proposal(site, 80000, timeout_s=20)
lower_confirmation_count_after_event(cluster, relay_sites, delay_s=6)
time.sleep(6)
put_confirmed_proposals(cluster, relay_sites, 80000)
cluster.wait_for_output(80000)
put_confirmed_proposals(cluster, relay_sites, 10000)
time.sleep(3)
report_hold_after_crash(cluster, site, 80000)
