#!/usr/bin/python3
"""A peer is off while a change moves it into a holding site's zone, and while that site's source ends its hold. It returns while the site is in maintenance.

Expected (P4, P6): the ended hold stays ended, so the output falls to 0 kW after another site's request has ended.
--control: the configuration is not changed.
"""
from harness import *

cluster = Cluster(8, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
site, peer, other_site = 5, 7, 0
assert cluster.write_proposal_with_retries(site, 50000) == 0
cluster.wait_for_output(50000)
time.sleep(3)
cluster.kill_nodes([peer], signal.SIGTERM)
if not IS_CONTROL:
    document = cluster.show_configuration(0)
    find_entry(document, peer)['zone'] = find_entry(document, site)['zone']
    cluster.apply_configuration(0, document)
    cluster.wait_until_stable(0)
assert cluster.write_modbus_proposal(site, 0) == 0
cluster.wait_for_output(0)
time.sleep(3)

cluster.run_checked('maintenance', 'on', cluster.get_address_flag(site))
cluster.start_nodes([peer])
active_ids = [i for i in cluster.ids if i != site]
cluster.wait_for_output(0, active_ids)
time.sleep(3)
assert cluster.write_proposal_with_retries(other_site, 60000) == 0
cluster.wait_for_output(60000, active_ids)
time.sleep(2)
assert cluster.write_modbus_proposal(other_site, 0) == 0
has_fallen = poll_until(lambda: cluster.has_output(0, active_ids), 20)
cluster.print_statuses([0, peer])
report_result(not has_fallen, f'expected (output_kw, valid)=(0, True) within 20 s after every source has written 0, got {cluster.read_output(0)}')
