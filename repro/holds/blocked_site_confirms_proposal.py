#!/usr/bin/python3
# Expected failure: RE5
"""A site's link fails for about 1 s. Meanwhile the operator blocks the site, and after that reply its client proposes 50,000 kW.

The proposal never sheds anything. Expected: it does not get status 200, which means that its hold is protected.
--control omits the failure of the link.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, start_thread

HOLD_KW, ATTEMPT_COUNT = 50000, 3
cluster = Cluster(size=9, max_faults=2)
blocked_id = cluster.list_others(cluster.committee)[-1]
firewall.create_table()
cluster.start_and_wait_for_output(0)


def repair_link() -> None:
    time.sleep(0.5)
    firewall.clear_rules()


for attempt in range(ATTEMPT_COUNT):
    time.sleep(3)
    sleep_until_offset(50)
    if not IS_CONTROL:
        firewall.isolate_nodes([blocked_id])
    require_success(cluster.http.send_request(0, 'PUT', f'/v1/blocked/{blocked_id}'))
    time.sleep(0.1)
    repair = start_thread(repair_link)
    reply = cluster.http.put_proposal(blocked_id, HOLD_KW)
    repair.join()
    outputs_kw = cluster.modbus.list_outputs_kw(0, duration_s=2)
    print(f'attempt {attempt}: {reply}, outputs={outputs_kw}')
    if reply.status == 200:
        report_result(True, f'a proposal after the reply to the block: expected status 409, 503 or 504, got 200 and an output of {max(outputs_kw)} kW')
    require_success(cluster.http.send_request(0, 'DELETE', f'/v1/blocked/{blocked_id}'))
report_result(False, 'no proposal of the blocked site got status 200')
