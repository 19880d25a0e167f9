#!/usr/bin/python3
# Expected failure: RE4
"""Two sites hold 60,000 kW, and both propose 0 kW just as the uplink of one fails. That site still receives datagrams, and later crashes.

Expected: HTTP 200 means that the replaced hold has ended. So the site with the failed uplink gets another status, or the output falls to 0 kW.
The result depends on the site's role in that slot, so the script makes several attempts. --control cuts both directions.
"""
import random
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import poll_until, sleep_until_offset, start_thread

HOLD_KW, ATTEMPT_DURATION_S = 60000, 80
cluster = Cluster(size=get_option('size', 3), max_faults=get_option('max_faults', 1))
firewall.create_table()
cluster.start_and_wait_for_output(0)
deadline, attempt_count = time.time() + ATTEMPT_DURATION_S, 0
while time.time() < deadline:
    writer_id, attempt_count = 1 + attempt_count % (len(cluster.ids) - 1), attempt_count + 1
    for i in (0, writer_id):
        cluster.http.put_confirmed_proposal(i, HOLD_KW)
    cluster.wait_for_output(HOLD_KW)
    time.sleep(1 + random.random())
    sleep_until_offset(60)
    firewall.drop_datagrams([writer_id], cluster.list_others([writer_id]))
    if IS_CONTROL:
        firewall.drop_datagrams(cluster.list_others([writer_id]), [writer_id])
    other_write = start_thread(cluster.http.put_confirmed_proposal, 0, 0)
    reply = cluster.http.send_request(writer_id, 'PUT', '/v1/proposal', {'setpoint_kw': 0, 'slot_count': 10000}, timeout_s=1.5)
    other_write.join()
    if reply.status == 200:
        cluster.kill_nodes([writer_id])
        if not poll_until(lambda: cluster.has_output(0), 10):
            report_result(True, f'attempt {attempt_count}: 10 s after both sites got status 200 for 0 kW: expected 0 kW, got {cluster.http.format_status(0)}')
        cluster.start_nodes([writer_id])
    firewall.clear_rules()
    cluster.http.put_confirmed_proposal(writer_id, 0)
    cluster.wait_for_output(0)
report_result(False, f'no false confirmation in {attempt_count} attempts')
