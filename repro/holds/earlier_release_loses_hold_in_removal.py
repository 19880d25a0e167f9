#!/usr/bin/python3
"""A site with a hold and three others are down (t = 4). The operator removes one of those three from the configuration.

Expected (P3, P7, P16): the output stays at the hold. The change may wait, be refused or come into force.
Trigger: a `gridpact release` at any time before the hold was written. --control omits that release.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import remove_entries
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, start_thread

cluster = Cluster(16, 4, ['--zones', '16'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(1)
if not IS_CONTROL:
    print(cluster.cli.run_with_address(0, 'release').stdout)
time.sleep(8)

site, *peers = group = [3, 7, 11, 15]
assert cluster.modbus.write_proposal_with_retries(site, 50000) == 0 and cluster.modbus.write_proposal(0, 0) == 0
cluster.wait_for_output(50000)
time.sleep(3)
cluster.kill_nodes(group)
time.sleep(6)
cluster.wait_for_output(50000)
cluster.http.print_statuses([0])

document = cluster.cli.show_document(0)
remove_entries(document, peers[-1:])
start_thread(lambda: print(cluster.cli.apply_document(0, document, check=False).text))
has_fallen = poll_until(lambda: cluster.http.get_output(0) == (0, True), 25)
time.sleep(1)
cluster.http.print_statuses([0])
cluster.start_nodes(group[:-1])
time.sleep(5)
cluster.http.print_statuses([site])
report_result(has_fallen, f'expected (output_kw, valid)=(50000, True) throughout, got has_fallen={has_fallen} and {cluster.http.get_output(0)} after the return of site {site}')
