#!/usr/bin/python3
"""nginx terminates TLS for a controller, and redirects plain HTTP to HTTPS with status 301. An operator ends shadow mode with
`gridpact config apply --address HOST:PORT`, which defaults to HTTP. Expected: the command exits with 0 only if the change is in force.
In the control, the status is 308, with which a client keeps the method."""
import os
import subprocess

from harness.cluster import Cluster
from harness.operator_clients import PROXY_INDEX, start_nginx
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS

SITE, TLS_PORT = 0, API_PORT + PROXY_INDEX + 1

cluster = Cluster(5, 1, clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.cli.apply_edit(SITE, lambda text: text.replace('shadow: false', 'shadow: true'))
certificate_path, key_path = f'{cluster.directory}/proxy.crt', f'{cluster.directory}/proxy.key'
subprocess.run(['openssl', 'req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-subj', '/CN=proxy', '-addext', 'subjectAltName=IP:127.0.0.1',
                '-keyout', key_path, '-out', certificate_path], check=True, capture_output=True)
os.environ['SSL_CERT_FILE'] = certificate_path
start_nginx(cluster, f'''
    server {{ listen 127.0.0.1:{API_PORT + PROXY_INDEX}; return {308 if IS_CONTROL else 301} https://127.0.0.1:{TLS_PORT}$request_uri; }}
    server {{ listen 127.0.0.1:{TLS_PORT} ssl; ssl_certificate {certificate_path}; ssl_certificate_key {key_path};
              location / {{ proxy_pass http://127.0.0.1:{API_PORT + SITE}; }} }}''')

path = cluster.cli.write_edit(SITE, lambda text: text.replace('shadow: true', 'shadow: false'))
result = cluster.cli.run_with_address(PROXY_INDEX, 'config', 'apply', path, check=False)
is_in_force = 'shadow: false' in cluster.cli.show_configuration(SITE)
report_result(result.exit_status == 0 and not is_in_force, f'exit_status={result.exit_status} is_in_force={is_in_force}, with the output:\n{result.text}')
