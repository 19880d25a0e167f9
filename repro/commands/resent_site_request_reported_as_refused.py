#!/usr/bin/python3
"""`gridpact config apply` and `gridpact maintenance on` go through nginx. Its connection to the controller is reset just after each PUT
request has arrived, so nginx resends the request. Expected: a command that takes effect succeeds, or says that it may still take effect.
In the control, no connection is reset."""
import contextlib
import select
import socket
import struct
import time

from harness.cluster import Cluster
from harness.operator_clients import PROXY_INDEX, start_nginx
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import poll_until, start_thread

SITE, RELAY_PORT, RESET_DELAY_S = 4, API_PORT + PROXY_INDEX + 1, 0.1
reset_paths: set[bytes] = set()


def relay_connection(proxy_socket: socket.socket) -> None:
    """Stand for a firewall that resets the connection of the first PUT request of each path that is no dry run."""
    with proxy_socket, socket.create_connection(('127.0.0.1', API_PORT + SITE)) as controller_socket, contextlib.suppress(OSError):
        request = b''
        while True:
            readable = select.select([proxy_socket, controller_socket], [], [], RESET_DELAY_S)[0]
            if not readable and not IS_CONTROL and request.startswith(b'PUT') and b'"dry_run"' not in request and request.split()[1] not in reset_paths:
                reset_paths.add(request.split()[1])
                for end in (proxy_socket, controller_socket):
                    end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
                return
            for source in readable:
                data = source.recv(65536)
                if not data:
                    return
                request = request + data if source is proxy_socket else b''
                (controller_socket if source is proxy_socket else proxy_socket).sendall(data)


def accept_connections(listener: socket.socket) -> None:
    while True:
        start_thread(relay_connection, listener.accept()[0])


cluster = Cluster(7, 1, clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
start_thread(accept_connections, socket.create_server(('127.0.0.1', RELAY_PORT)))
start_nginx(cluster, f'''
    upstream controller {{ server 127.0.0.1:{RELAY_PORT}; keepalive 4; }}
    server {{ listen 127.0.0.1:{API_PORT + PROXY_INDEX}; location / {{
        proxy_pass http://controller; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_set_header Host $http_host; }} }}''')

path = cluster.cli.write_edit(SITE, lambda text: text.replace('shadow: false', 'shadow: true'))
results = {'config apply': cluster.cli.run_with_address(PROXY_INDEX, 'config', 'apply', path, check=False)}
has_effect = {'config apply': poll_until(lambda: 'shadow: true' in cluster.cli.show_configuration(SITE), 20)}
time.sleep(3)
cluster.cli.run_with_address(PROXY_INDEX, 'status')
results['maintenance on'] = cluster.cli.run_with_address(PROXY_INDEX, 'maintenance', 'on', check=False)
has_effect['maintenance on'] = poll_until(lambda: cluster.http.get_status(SITE)['maintenance'] == 'on', 10)
denied = {name: result.stderr.strip() for name, result in results.items()
          if has_effect[name] and result.exit_status != 0 and 'may still take effect' not in result.text}
report_result(denied, f'has_effect={has_effect}; commands with an effect that are reported as refused: expected none, got {denied}')
