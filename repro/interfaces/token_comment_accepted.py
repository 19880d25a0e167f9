#!/usr/bin/python3
"""An operator revokes the only token of a token file by commenting it out, and restarts the controller.
Expected: the controller refuses the file, or no request is authorized. The control's comment has a space after the '#'."""
import os
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)
secret, token_path = os.urandom(32).hex(), cluster.directory + '/api.token'
statuses = []
cluster.start_and_wait_for_output(0)
for comment in ('#' + secret, '#' * 40):
    with open(os.open(token_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), 'w') as file:
        file.write(('# ' + comment[1:] if IS_CONTROL else comment) + '\n')
    cluster.kill_nodes([2])
    cluster.start_nodes([2], flags=['--api-token-file', token_path])
    time.sleep(3)
    reply = cluster.http.send_request(2, 'PUT', '/v1/proposal', {'setpoint_kw': 70000, 'slot_count': 100}, headers={'Authorization': 'Bearer ' + comment})
    time.sleep(1)
    print(f'comment={comment[:8]}...: exit_status={cluster.processes[2].poll()} reply={reply} output={cluster.modbus.read_output(0)}')
    statuses.append(reply[0])
report_result(200 in statuses, f'proposals whose bearer token is a comment line: expected no status 200, got {statuses}')
