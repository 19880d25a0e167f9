#!/usr/bin/python3
"""`gridpact propose` goes through nginx. Its connection to the first controller is reset after that has confirmed the proposal,
so nginx resends the request to a backup controller in maintenance, which refuses it.
Expected (RE2): the command succeeds, or says that it may still take effect. In the control, the connection is not reset."""
import socket
import struct

from harness.cluster import Cluster
from harness.operator_clients import PROXY_INDEX, start_nginx
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import start_thread

SITE, BACKUP_SITE, KILOWATTS, RELAY_PORT = 5, 6, 60000, API_PORT + PROXY_INDEX + 1


def relay_requests(listener: socket.socket) -> None:
    """Forward one request per connection to SITE. Without IS_CONTROL, replace the reply to a PUT request with a reset."""
    while True:
        with listener.accept()[0] as proxy_socket, socket.create_connection(('127.0.0.1', API_PORT + SITE)) as controller_socket:
            request = b''
            while not request.endswith(b'}' if request.startswith(b'PUT') else b'\r\n\r\n'):
                request += proxy_socket.recv(65536)
            controller_socket.sendall(request)
            reply = controller_socket.makefile('rb').read()
            if request.startswith(b'PUT') and not IS_CONTROL:
                proxy_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
            else:
                proxy_socket.sendall(reply)


cluster = Cluster(7, 1, clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(BACKUP_SITE, 'maintenance', 'on')
start_thread(relay_requests, socket.create_server(('127.0.0.1', RELAY_PORT)))
start_nginx(cluster, f'''
    upstream controllers {{ server 127.0.0.1:{RELAY_PORT}; server 127.0.0.1:{API_PORT + BACKUP_SITE} backup; }}
    server {{ listen 127.0.0.1:{API_PORT + PROXY_INDEX}; location / {{ proxy_pass http://controllers; proxy_set_header Host $http_host; }} }}''')
result = cluster.cli.run_with_address(PROXY_INDEX, 'propose', KILOWATTS, '--slot-count', 400, check=False)
cluster.wait_for_output(KILOWATTS, [SITE])
report_result(result.exit_status != 0 and 'may still' not in result.text,
              f'the proposal shed {KILOWATTS} kW: expected success or "may still take effect", got {result.text!r}')
