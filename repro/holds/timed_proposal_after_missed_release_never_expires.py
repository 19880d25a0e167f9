#!/usr/bin/python3
# Expected failure: OU5
"""A site with a long hold stops receiving, and misses a release. Its client then proposes the same value for 3 s, and the site crashes.

Expected: that proposal keeps load shed for at most its 3 s, so the output is 0 kW afterwards. Another site holds 0 kW.
--control proposes a higher value.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, sleep_until_offset

HOLD_KW, SHORT_SLOT_COUNT, ATTEMPT_COUNT = 50000, 12, 3
cluster = Cluster(size=9, max_faults=2)
writer_id = cluster.list_others(cluster.committee)[-1]
firewall.create_table()
cluster.start_and_wait_for_output(0)
for attempt in range(ATTEMPT_COUNT):
    cluster.http.put_confirmed_proposal(writer_id, HOLD_KW)
    cluster.wait_for_output(HOLD_KW)
    time.sleep(2)
    sleep_until_offset(60)
    firewall.drop_datagrams(cluster.list_others([writer_id]), [writer_id])
    require_success(cluster.http.send_request(0, 'POST', '/v1/release'))
    reply = cluster.http.put_proposal(writer_id, HOLD_KW + IS_CONTROL, SHORT_SLOT_COUNT)
    cluster.kill_nodes([writer_id])
    cluster.http.put_confirmed_proposal(0, 0)
    print(f'attempt {attempt}: status={reply.status} output={cluster.http.get_output_kw(0)} kW')
    time.sleep(SHORT_SLOT_COUNT / 4)
    if not poll_until(lambda: cluster.has_output(0), 15):
        report_result(True, f'15 s after the proposal has expired: expected 0 kW, got {cluster.http.format_status(0)}')
    firewall.clear_rules()
    cluster.start_nodes([writer_id])
    cluster.wait_for_output(0)
report_result(False, 'the output fell to 0 kW after each proposal')
