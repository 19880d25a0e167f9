#!/usr/bin/python3
"""A client sends a proposal without slot_count, the HTTP default. The site's outbound datagrams are lost for 200 ms
around the cut-off, which is within the pause allowance.
Expected: a proposal that gets status 200 raises the output within 5 s. Without a loss, one must get 200.
--control loses no datagram."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, start_thread

REQUEST_KW = 20000
cluster = Cluster(9, 1)
site, observer = cluster.list_others(cluster.committee)[-1], cluster.committee[0]
# The site has no role while others have a faster link, so it never receives its own offer.
cluster.edit_cluster_file(lambda text: text.replace(f'{{id: {site},', f'{{id: {site}, link: narrow,')
                          + 'link_classes: {narrow: {rate_kbit_s: 512, budget_per_slot: 32}}\n')
cluster.start_and_wait_for_output(0)
time.sleep(3)
replies = []
sleep_until_offset(100)
client = start_thread(lambda: replies.append(cluster.http.send_request(site, 'PUT', '/v1/proposal', {'setpoint_kw': REQUEST_KW})))
if not IS_CONTROL:
    firewall.drop_datagrams([site], cluster.ids)
    sleep_until_offset(60)
    firewall.clear_rules()
outputs_kw = cluster.modbus.list_outputs_kw(observer, 5)
client.join()
assert replies[0].status, 'the proposal got no reply'
if replies[0].status == 200 and REQUEST_KW not in outputs_kw:
    report_result(True, f'expected {REQUEST_KW} kW after status 200; got {replies[0]}, outputs_kw={sorted(set(outputs_kw))}, '
                        f'{cluster.http.format_status(site)}')
cluster.http.put_confirmed_proposal(site, REQUEST_KW, slot_count=1)
report_result(False, f'the proposal got {replies[0]}, outputs_kw={sorted(set(outputs_kw))}')
