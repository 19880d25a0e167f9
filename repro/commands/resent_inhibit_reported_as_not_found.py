#!/usr/bin/python3
"""`gridpact inhibit off --feeder` goes through nginx. Its connection to the site is reset after the inhibit has ended, so nginx
resends the request to a backup controller, which has no such feeder.
Expected (RE2): the command succeeds, or says that it may still take effect. In the control, the connection is not reset."""
import socket
import struct

from harness.grid import Feeder, Grid
from harness.operator_clients import PROXY_INDEX, start_nginx
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT
from harness.timing import start_thread

SITE, BACKUP_SITE, RELAY_PORT = 5, 6, API_PORT + PROXY_INDEX + 1


def relay_requests(listener: socket.socket) -> None:
    """Forward one request per connection to SITE. Without IS_CONTROL, replace the reply to a DELETE request with a reset."""
    while True:
        with listener.accept()[0] as proxy_socket, socket.create_connection(('127.0.0.1', API_PORT + SITE)) as controller_socket:
            request = b''
            while not request.endswith(b'\r\n\r\n'):
                request += proxy_socket.recv(65536)
            controller_socket.sendall(request)
            reply = controller_socket.makefile('rb').read()
            if request.startswith(b'DELETE') and not IS_CONTROL:
                proxy_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
            else:
                proxy_socket.sendall(reply)


def is_inhibited() -> bool:
    return bool(cluster.http.get_json(SITE, '/v1/feeders')['feeders'][0]['inhibited'])


grid = Grid(7, 1, [Feeder(site, 5000) for site in range(7)])
cluster, name = grid.cluster, grid.list_site_feeders(SITE)[0].name
grid.start_cluster()
cluster.cli.run_with_address(SITE, 'inhibit', 'on', '--feeder', name)
assert is_inhibited(), 'inhibited=False after `inhibit on`'
start_thread(relay_requests, socket.create_server(('127.0.0.1', RELAY_PORT)))
start_nginx(cluster, f'''
    upstream controllers {{ server 127.0.0.1:{RELAY_PORT}; server 127.0.0.1:{API_PORT + BACKUP_SITE} backup; }}
    server {{ listen 127.0.0.1:{API_PORT + PROXY_INDEX}; location / {{ proxy_pass http://controllers; proxy_set_header Host $http_host; }} }}''')
result = cluster.cli.run_with_address(PROXY_INDEX, 'inhibit', 'off', '--feeder', name, check=False)
assert not is_inhibited(), f'inhibited=True after {result.text!r}'
report_result(result.exit_status != 0 and 'may still' not in result.text,
              f'the inhibit has ended: expected success or "may still take effect", got {result.text!r}')
