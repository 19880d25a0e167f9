#!/usr/bin/python3
"""`gridpact order` goes through nginx, which has controller 4 as its upstream and controller 0 as its backup. Controller 4 crashes after
it has offered the order, so nginx resends the PUT request to controller 0. A second client resends an applied release to the same controller.
Expected: neither gets a reply that means "no effect", because both commands act. In the control, no request is resent."""
import time

from harness.cluster import Cluster
from harness.http_client import require_success
from harness.operator_clients import PROXY_INDEX, send_order_with_crash, start_nginx
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, API_PORT

SITE, BACKUP_SITE, KILOWATTS = 4, 0, 60000

cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
start_nginx(cluster, f'''
    upstream controllers {{ server 127.0.0.1:{API_PORT + SITE}; server 127.0.0.1:{API_PORT + BACKUP_SITE} backup; }}
    server {{ listen 127.0.0.1:{API_PORT + PROXY_INDEX}; location / {{ proxy_pass http://controllers; proxy_set_header Host $http_host; }} }}''')
time.sleep(1)
result = cluster.cli.run_with_address(PROXY_INDEX, 'order', KILOWATTS, check=False) if IS_CONTROL else send_order_with_crash(cluster, SITE, KILOWATTS)
cluster.wait_for_output(KILOWATTS, [BACKUP_SITE])
is_order_denied = result.exit_status != 0 and 'may still take effect' not in result.text

time.sleep(1)
headers = {'Gridpact-Command-Slot': str(cluster.http.get_json(BACKUP_SITE, '/v1/status?only=slot')['slot'])}
reply = cluster.http.send_request(BACKUP_SITE, 'POST', '/v1/release', headers=headers)
require_success(reply)
if not IS_CONTROL:
    reply = cluster.http.send_request(BACKUP_SITE, 'POST', '/v1/release', headers=headers)
cluster.wait_for_output(0, [BACKUP_SITE])
report_result(is_order_denied or reply.status not in (200, 504),
              f'the order shed {KILOWATTS} kW: expected success or "may still take effect", got {result.text!r}\n'
              f'the release restored the load: expected status 200 or 504, got {reply}')
