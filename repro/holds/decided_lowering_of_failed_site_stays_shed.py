#!/usr/bin/python3
"""A site's only master lowers its hold from 80,000 to 0 kW, and gets a normal reply. The next slot decides that 0 kW with
the site as its proposer. The site receives nothing from that cut-off on, and crashes 150 ms later.
Expected: the output falls to 0 kW within 15 s, because the other controllers have the lower value.
--control lets the site run for 2 s more."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.modbus import CONFIRMED
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, sleep_until_offset

cluster = Cluster(9, 1)
site, observer = cluster.list_others(cluster.committee)[-1], cluster.committee[0]
# The site has no role while others have a faster link, so no decision waits for it.
cluster.edit_cluster_file(lambda text: text.replace(f'{{id: {site},', f'{{id: {site}, link: narrow,')
                          + 'link_classes: {narrow: {rate_kbit_s: 512, budget_per_slot: 32}}\n')
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(site, 80000)
cluster.wait_for_output(80000)
time.sleep(3)
slot = sleep_until_offset(100) + 1
result = cluster.modbus.write_proposal(site, 0)
if IS_CONTROL:
    time.sleep(2)
firewall.drop_datagrams(cluster.ids, [site])
sleep_until_offset(150)
cluster.kill_nodes([site])
time.sleep(2)
row = cluster.http.get_json(observer, f'/v1/slots/{slot}')
assert (row['setpoint_kw'], row['proposer']) == (0, site), f'row={row}, expected setpoint_kw=0 and proposer={site}'
assert result == CONFIRMED, f'Modbus result={result}, expected a normal reply'
is_restored = poll_until(lambda: cluster.has_output(0), 15)
report_result(not is_restored, f'slot={slot} decided 0 kW from site={site}: expected 0 kW, got {cluster.http.format_status(observer)}')
