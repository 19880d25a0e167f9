#!/usr/bin/python3
"""A source withdraws its proposal while its controller is in a rolling restart, 550 to 700 ms after SIGTERM.

Expected (A2, P4, O6): 503 ("is stopping. Nothing changed"), or 200 and the end of the hold.
--control: the withdrawal comes directly before SIGTERM.
"""
import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, poll_until, wait_until

cluster = Cluster(7, 1, ['--zones', '7'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(0, 0, 100000).status == 200
for delay_s in (0.6, 0.55, 0.7):
    assert cluster.http.put_proposal(6, 50000, 100000).status == 200
    cluster.wait_for_output(50000)
    time.sleep((get_slot() + 8) / 4 + 0.01 - time.time())
    if not IS_CONTROL:
        cluster.signal_nodes([6], signal.SIGTERM)
        time.sleep(delay_s)
    status, body = cluster.http.send_request(6, 'DELETE', '/v1/proposal')
    if IS_CONTROL:
        cluster.signal_nodes([6], signal.SIGTERM)
    assert cluster.processes.pop(6).wait() == 0
    cluster.start_nodes([6])
    print(f'delay_s={delay_s} status={status} body={body}')
    if status == 200 and not poll_until(lambda: cluster.has_output(0), 15):
        cluster.http.print_statuses([6])
        report_result(True, f'expected output_kw=0 within 15 s of a withdrawal with status 200, got {cluster.http.get_output(0)}')
    wait_until(lambda: cluster.http.get_status(6).get('armed'))
wait_until(lambda: cluster.http.send_request(6, 'DELETE', '/v1/proposal').status == 200)
cluster.wait_for_output(0)
report_result(False, 'expected that each withdrawal with status 200 ends the hold, got that in 3 of 3 attempts')
