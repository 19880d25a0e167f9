#!/usr/bin/python3
"""An HTTP client asks for 80,000 kW without a break: it renews a proposal of 8 slots (2 s) every 0.5 s on one connection, and repeats
at once after a 504, as docs/api.md says. Another site proposes 0 kW. Then two further sites crash (n = 9, t = 2).
Expected: the output stays at 80,000 kW, as under bdbd3e2. The control crashes no controller."""
import http.client
import json
import time

from harness.cluster import Cluster
from harness.modbus import sum_duration
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, API_PORT
from harness.timing import start_thread

cluster = Cluster(9, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
time.sleep(3)
SITE, DOWN_IDS, OBSERVER = 5, [6, 7], 8
assert cluster.http.put_proposal(OBSERVER, 0).status == 200
replies = []


def renew_proposal():
    connection = http.client.HTTPConnection('127.0.0.1', API_PORT + SITE, timeout=10)
    while True:
        start = time.time()
        try:
            connection.request('PUT', '/v1/proposal', json.dumps({'setpoint_kw': 80000, 'slot_count': 8}))
            reply = connection.getresponse()
            replies.append((reply.status, json.load(reply)))
        except OSError:
            return
        if reply.status != 504:
            time.sleep(max(0, start + 0.5 - time.time()))


start_thread(renew_proposal)
cluster.wait_for_output(80000)
time.sleep(2)
if not IS_CONTROL:
    cluster.kill_nodes(DOWN_IDS)
changes = cluster.modbus.trace_output(OBSERVER, 16)
print('statuses:', [status for status, _ in replies], 'last reply:', replies[-1])
print('(elapsed_ms, kW):', [(at, new[0]) for (_, old), (at, new) in zip(changes, changes[1:]) if old and new and old[0] != new[0]])
restored_ms = sum_duration(changes, lambda output: output.kilowatts < 80000)
report_result(restored_ms > 0, f'output below 80000 kW: expected 0 ms, got {restored_ms} ms of 16000')
