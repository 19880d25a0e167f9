#!/usr/bin/python3
"""A site with a hold and three others are down (t = 4). The operator removes one of those three from the configuration.

Expected (P3, P7, P16): the output stays at the hold. The change may wait, be refused or come into force.
Trigger: a `gridpact release` at any time before the hold was written. --control omits that release.
"""
from harness import *

cluster = Cluster(16, 4)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(1)
if not IS_CONTROL:
    print(cluster.run_checked('release', cluster.get_address_flag(0)))
time.sleep(8)

site, *peers = group = [3, 7, 11, 15]
assert cluster.write_proposal_with_retries(site, 50000) == 0 and cluster.write_modbus_proposal(0, 0) == 0
cluster.wait_for_output(50000)
time.sleep(3)
cluster.kill_nodes(group)
time.sleep(6)
cluster.wait_for_output(50000)
cluster.print_statuses([0])

document = cluster.show_configuration(0)
remove_entries(document, peers[-1:])
start_thread(lambda: print(cluster.try_configuration(0, document)[1]))
has_fallen = poll_until(lambda: cluster.read_output(0) == (0, True), 25)
time.sleep(1)
cluster.print_statuses([0])
cluster.start_nodes(group[:-1])
time.sleep(5)
cluster.print_statuses([site])
report_result(has_fallen, f'expected (output_kw, valid)=(50000, True) throughout, got has_fallen={has_fallen} and {cluster.read_output(0)} after the return of site {site}')
