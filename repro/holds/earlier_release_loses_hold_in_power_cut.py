#!/usr/bin/python3
"""Two sites are cut off while another writes a hold. All other controllers then lose power, and the cut ends.
The holding site and one peer start 10 s after the others. No disk is lost, and the configuration never changes.

Expected (P3, P7): the output stays at 80,000 kW.
Trigger: a `gridpact release` at any time before the cut. --control omits that release.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(16, 4, ['--zones', '16'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(1)
if not IS_CONTROL:
    cluster.cli.run_with_address(0, 'release')
time.sleep(3)

site, stale_sites, late_sites = 3, [7, 11], [3, 15]
connected = [i for i in cluster.ids if i not in stale_sites]
firewall.isolate_nodes(stale_sites)
time.sleep(3)
assert cluster.http.put_proposal(0, 0, 100000).status == 200 and cluster.http.put_proposal(site, 80000, 100000).status in (200, 504), 'expected both proposals to be in force'
cluster.wait_for_output(80000, connected)
time.sleep(4)
cluster.kill_nodes(connected)
firewall.clear_rules()
time.sleep(3)
cluster.start_nodes([i for i in connected if i not in late_sites])
has_fallen = poll_until(lambda: cluster.http.get_output(0) == (0, True), 10)
cluster.http.print_statuses([0])
cluster.start_nodes(late_sites)
time.sleep(4)
report_result(has_fallen, f'expected (output_kw, valid)=(80000, True) throughout, got has_fallen={has_fallen} and {cluster.http.get_output(0)} after the return of site {site}')
