#!/usr/bin/python3
"""No fault. A one-slot proposal of 120,000 kW reaches a site. An operator then sends `release` before the same cut-off, and gets 200.
Expected: 0 kW 3 s later, because no proposal stands (P9). The control sends the release one slot later."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import sleep_until_offset

cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
for _ in range(10):
    first_slot = sleep_until_offset(40) + 1
    proposal_reply = cluster.http.start_one_slot_proposal(1, 120000)
    if IS_CONTROL:
        sleep_until_offset(40)
    status, release = cluster.http.send_request(0, 'POST', '/v1/release')
    assert status == 200, f'the release failed: reply={release}'
    proposal = proposal_reply.result()
    assert proposal.status in (200, 504), f'the proposal failed: reply={proposal}'
    if (release['slot'] == first_slot) != IS_CONTROL:
        time.sleep(3)
        output = cluster.modbus.read_output(2)
        report_result(output.kilowatts != 0, f'proposal={proposal} release={release}: expected 0 kW 3 s later, got output={output}')
raise RuntimeError('the release missed the expected slot in 10 attempts')
