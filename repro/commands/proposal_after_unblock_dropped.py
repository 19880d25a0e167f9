#!/usr/bin/python3
"""An operator ends a site's holds with `block` and `unblock` while its controller is paused for under 1 s.
After both replies, a source of that site proposes 70,000 kW for 10,000 slots, and gets 200.
Expected: 70,000 kW are shed, because `unblock` admits new proposals (P10, P3). The control omits the pause."""
import http.client
import json
import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, API_PORT
from harness.timing import sleep_until_offset

SITE, OBSERVER, KILOWATTS, ATTEMPT_COUNT = 6, 0, 70000, 10
cluster = Cluster(7, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
for attempt in range(ATTEMPT_COUNT):
    connection = http.client.HTTPConnection('127.0.0.1', API_PORT + SITE, timeout=5)
    connection.request('GET', '/v1/output')
    connection.getresponse().read()
    sleep_until_offset(200)
    if not IS_CONTROL:
        cluster.signal_nodes([SITE], signal.SIGSTOP)
    replies = [cluster.http.send_request(OBSERVER, method, f'/v1/blocked/id:{SITE}') for method in ('PUT', 'DELETE')]
    assert all(status == 200 for status, _ in replies), f'block or unblock failed: replies={replies}'
    time.sleep(0.02)
    connection.request('PUT', '/v1/proposal', json.dumps({'setpoint_kw': KILOWATTS, 'slot_count': 10000}))
    cluster.signal_nodes([SITE], signal.SIGCONT)
    response = connection.getresponse()
    reply = json.load(response)
    time.sleep(3)
    output = cluster.modbus.read_output(OBSERVER)
    print(f'attempt={attempt} unblock_slot={replies[1][1]["slot"]} status={response.status} reply={reply} output={output} holds={cluster.http.list_holds(OBSERVER)}')
    if response.status == 200 and output.kilowatts != KILOWATTS:
        report_result(True, f'expected {KILOWATTS} kW 3 s after the confirmed proposal, got {output.kilowatts} kW')
    cluster.cli.run_with_address(OBSERVER, 'release')
    cluster.wait_for_output(0)
cluster.http.put_confirmed_proposal(SITE, KILOWATTS)
cluster.wait_for_output(KILOWATTS)
report_result(False, 'each confirmed proposal was shed')
