#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""Usage: BINARY BDBD3E2 [--control]. One controller is down during an upgrade at 0 kW. Afterwards a site that it replicated under bdbd3e2 has a confirmed hold
and withdraws it, while another site sheds load. All controllers lose power, and all but that site start, with their disks.
Expected (docs/policy.md#holds): the output follows the other site to 0 kW. --control runs BINARY from the start."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import wait_until

cluster = Cluster(12, 2, binary=BINARY if IS_CONTROL else OLD_BINARY)
group = [11, 10, 2, 0]  # A replica group of bdbd3e2.
site, replica, other_site = group[0], group[1], cluster.list_others(group)[0]
cluster.start_and_wait_for_output(0)
time.sleep(4)
cluster.stop_nodes(cluster.ids)
cluster.binary = BINARY
cluster.start_nodes(cluster.list_others([replica]))
cluster.wait_for_output(0)
time.sleep(4)
wait_until(lambda: cluster.http.put_proposal(other_site, 50000).status == cluster.http.put_proposal(site, 30000).status == 200)
wait_until(lambda: cluster.http.send_request(site, 'DELETE', '/v1/proposal').status == 200)
cluster.kill_nodes()
cluster.start_nodes(cluster.list_others([site]))
cluster.wait_for_output(50000)
cluster.http.put_confirmed_proposal(other_site, 0)
time.sleep(12)
summary = cluster.http.get_summary(other_site)
report_result(summary['output_kw'] != 0, f'expected output_kw=0, got {summary}')
