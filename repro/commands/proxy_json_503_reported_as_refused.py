#!/usr/bin/python3
"""`gridpact order` goes through nginx, whose error page for a failed upstream is status 503 with a JSON body that has the key "error".
The controller crashes after it has offered the order. Expected: the CLI says that the command may still take effect, because it does.
In the control, the error page is plain text."""
import time

from harness.cluster import Cluster
from harness.operator_clients import PROXY_INDEX, send_order_with_crash, start_nginx
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, API_PORT

SITE, OBSERVER, KILOWATTS = 4, 0, 60000
ERROR_PAGE = 'Service Unavailable' if IS_CONTROL else '{"error": "Service Unavailable"}'

cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
start_nginx(cluster, f'''server {{ listen 127.0.0.1:{API_PORT + PROXY_INDEX};
    location / {{ proxy_pass http://127.0.0.1:{API_PORT + SITE}; error_page 502 504 = @unavailable; }}
    location @unavailable {{ default_type application/json; return 503 '{ERROR_PAGE}'; }} }}''')
time.sleep(1)
result = send_order_with_crash(cluster, SITE, KILOWATTS)
cluster.wait_for_output(KILOWATTS, [OBSERVER])
report_result(result.exit_status != 0 and 'may still take effect' not in result.text,
              f'the order shed {KILOWATTS} kW: expected success or "may still take effect", got {result.text!r}')
