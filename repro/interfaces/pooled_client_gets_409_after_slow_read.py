#!/usr/bin/python3
"""One client with a LIFO connection pool, on a 256 kbit/s link. It proposes once per second, one request at a time.
Each second it also reads 50 slots, which takes about 0.5 s (control: 1 slot). Expected: no proposal is refused."""
import http.client
import json
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, API_PORT
from harness.timing import start_thread

cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)
cluster.start_nodes([1, 2])
cluster.start_nodes([0], flags=['--api-listen', f'127.0.0.2:{API_PORT}'])
cluster.wait_for_output(0)
firewall.limit_api_rate(0, 256)
idle_connections = []


def send_pooled_request(method, path, body=None):
    """Use the most recently idle connection, open one only if none is idle, and follow 307."""
    for _ in range(10):
        connection = idle_connections.pop() if idle_connections else http.client.HTTPConnection('127.0.0.2', API_PORT, timeout=10)
        connection.request(method, path, body and json.dumps(body))
        reply = connection.getresponse()
        text = reply.read()
        idle_connections.append(connection)
        if reply.status != 307:
            break
    return reply.status, text


replies = []
for index in range(4):
    replies.append(send_pooled_request('PUT', '/v1/proposal', {'setpoint_kw': 10000 * (index + 1), 'slot_count': 40}))
    time.sleep(0.62)
    start_thread(send_pooled_request, 'GET', f'/v1/slots?last={1 if IS_CONTROL else 50}')
    time.sleep(0.38)
print(*[reply for reply in replies if reply[0] != 200])
statuses = [status for status, _ in replies]
report_result(set(statuses) != {200}, f'statuses of four sequential proposals: expected only 200, got {statuses}')
