#!/usr/bin/python3
"""A client withdraws its proposal while its controller handles SIGTERM, as in a rolling restart.
Expected: the withdrawal is refused, or the hold ends (docs/policy.md#holds). --control withdraws just before the signal."""
import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset

cluster = Cluster(9, 2)
cluster.start_and_wait_for_output(0)
site, observer = 8, 0
assert cluster.modbus.write_proposal(observer, 0) == 0
lost_count = 0
for delay_s in (0.5, 0.75, 0.75, 1.0, 1.0):
    assert cluster.http.put_proposal(site, 80000).status == 200
    cluster.wait_for_output(80000)
    time.sleep(2)
    sleep_until_offset(20)
    if IS_CONTROL:
        reply = cluster.http.send_request(site, 'DELETE', '/v1/proposal')
    cluster.signal_nodes([site], signal.SIGTERM)
    time.sleep(delay_s)
    if not IS_CONTROL:
        reply = cluster.http.send_request(site, 'DELETE', '/v1/proposal')
    assert cluster.processes.pop(site).wait() == 0
    cluster.start_nodes([site])
    time.sleep(5)
    summary = cluster.http.get_summary(observer)
    print(f'delay_s={delay_s} reply={reply} output_kw={summary["output_kw"]} holds={summary["holds"]}')
    lost_count += reply[0] == 200 and summary['output_kw'] != 0
report_result(lost_count > 0, f'accepted withdrawals whose hold stands after a clean restart: expected 0 of 5, got {lost_count}')
