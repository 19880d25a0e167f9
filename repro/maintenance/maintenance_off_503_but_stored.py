#!/usr/bin/python3
"""`maintenance off` waits on a controller whose uplink is still unplugged, and the controller gets SIGTERM meanwhile (control: afterwards).
Expected: after 503, "nothing changed", it restarts in maintenance."""
import signal
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import start_thread

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
site = 6
time.sleep(2)
assert cluster.http.send_request(site, 'PUT', '/v1/maintenance').status == 200, 'maintenance on failed'
firewall.isolate_nodes([site])
if not IS_CONTROL:
    start_thread(lambda: (time.sleep(3), cluster.signal_nodes([site], signal.SIGTERM)))
status, reply = cluster.http.send_request(site, 'DELETE', '/v1/maintenance')
cluster.stop_nodes([site])
firewall.clear_rules()
cluster.start_nodes([site])
time.sleep(3)
state = cluster.http.get_status(site)['maintenance']
report_result(status == 503 and state == 'off', f'expected no change after a 503, got status={status} reply={reply} and maintenance={state}')
