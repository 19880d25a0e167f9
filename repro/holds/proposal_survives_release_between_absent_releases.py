#!/usr/bin/python3
# Expected failure: OU3
"""A site outside the committee is cut off during a `release --absent`, and accepts a proposal. The operator then runs `release` and `release --absent`.

Expected: a request from before a release never counts after it, so the output stays at 0 kW when the site returns.
No client writes after the release. --control omits the last command.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, start_thread

HOLD_KW, ATTEMPT_COUNT = 50000, 3
cluster = Cluster(size=12, max_faults=2)
writer_id = cluster.list_others(cluster.committee)[-1]
firewall.create_table()
cluster.start_and_wait_for_output(0)
for attempt in range(ATTEMPT_COUNT):
    cluster.http.put_confirmed_proposal(0, 0)
    time.sleep(2)
    sleep_until_offset(50)
    first_command = start_thread(cluster.http.send_request, 0, 'POST', '/v1/release/absent')
    # The next slot decides the command, and the site acknowledges it. The slot after that completes it.
    sleep_until_offset(100)
    firewall.isolate_nodes([writer_id])
    writer = start_thread(lambda: print(f'attempt {attempt}: proposal: {cluster.http.put_proposal(writer_id, HOLD_KW)}'))
    first_command.join()
    writer.join()
    require_success(cluster.http.send_request(0, 'POST', '/v1/release'))
    if not IS_CONTROL:
        require_success(cluster.http.send_request(0, 'POST', '/v1/release/absent'))
    cluster.wait_for_output(0, [0])
    firewall.clear_rules()
    outputs_kw = cluster.modbus.list_outputs_kw(0, duration_s=6)
    if max(outputs_kw):
        report_result(True, f'after the release and the repair: expected 0 kW, got {outputs_kw} kW; holds={cluster.http.list_holds(0)}')
report_result(False, 'the released proposal never raised the output')
