#!/usr/bin/python3
"""A controller's port is moved, and then its admin token is removed with SIGHUP. Expected: that token fails at once on every port.
The control changes the site's name instead of its port."""
import os
import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, API_PORT

cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)
secret, token_path = os.urandom(16).hex(), cluster.directory + '/api.token'


def write_tokens(text):
    with open(os.open(token_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), 'w') as file:
        file.write(text + f'monitor read {os.urandom(16).hex()}\n')


write_tokens(f'alice admin {secret}\n')
cluster.start_nodes([0, 1])
cluster.start_nodes([2], flags=['--api-token-file', token_path])
cluster.wait_for_output(0)
cluster.http.apply_edit(0, lambda text: text.replace('controller-2', 'renamed') if IS_CONTROL else text.replace(f':{API_PORT + 2}', f':{API_PORT + 9}'))
write_tokens('')
cluster.signal_nodes([2], signal.SIGHUP)
time.sleep(2)
status = cluster.http.send_request(2, 'POST', '/v1/release', headers={'Authorization': 'Bearer ' + secret}).status
report_result(status not in (0, 401), f'release with the removed token 2 s after SIGHUP: expected 401 or no connection, got {status}')
