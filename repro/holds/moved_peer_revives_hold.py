#!/usr/bin/python3
"""A peer is off while a change moves it into a holding site's zone, and while that site's source ends its hold. It returns while the site is in maintenance.

Expected (P4, P6): the ended hold stays ended, so the output falls to 0 kW after another site's request has ended.
--control: the configuration is not changed.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import find_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(8, 2, ['--zones', '8'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
site, peer, other_site = 5, 7, 0
assert cluster.modbus.write_proposal_with_retries(site, 50000) == 0
cluster.wait_for_output(50000)
time.sleep(3)
cluster.stop_nodes([peer])
if not IS_CONTROL:
    document = cluster.cli.show_document(0)
    find_entry(document, peer)['zone'] = find_entry(document, site)['zone']
    cluster.cli.apply_document(0, document)
    cluster.http.wait_for_stage(0, 'stable')
assert cluster.modbus.write_proposal(site, 0) == 0
cluster.wait_for_output(0)
time.sleep(3)

cluster.cli.run_with_address(site, 'maintenance', 'on')
cluster.start_nodes([peer])
active_ids = [i for i in cluster.ids if i != site]
cluster.wait_for_output(0, active_ids)
time.sleep(3)
assert cluster.modbus.write_proposal_with_retries(other_site, 60000) == 0
cluster.wait_for_output(60000, active_ids)
time.sleep(2)
assert cluster.modbus.write_proposal(other_site, 0) == 0
has_fallen = poll_until(lambda: cluster.has_output(0, active_ids), 20)
cluster.http.print_statuses([0, peer])
report_result(not has_fallen, f'expected (output_kw, valid)=(0, True) within 20 s after every source has written 0, got {cluster.http.get_output(0)}')
