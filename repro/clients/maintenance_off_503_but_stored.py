#!/usr/bin/python3
"""`maintenance off` waits on a controller whose uplink is still unplugged, and the controller gets SIGTERM meanwhile (control: afterwards).
Expected: after 503, "nothing changed", it restarts in maintenance."""
from harness import *

cluster = Cluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
site = 6
time.sleep(2)
assert cluster.send_request(site, 'PUT', '/v1/maintenance')[0] == 200, 'maintenance on failed'
cluster.isolate_nodes([site])
if not IS_CONTROL:
    start_thread(lambda: (time.sleep(3), cluster.signal_nodes([site], signal.SIGTERM)))
status, reply = cluster.send_request(site, 'DELETE', '/v1/maintenance')
cluster.kill_nodes([site], signal.SIGTERM)
cluster.clear_rules()
cluster.start_nodes([site])
time.sleep(3)
state = cluster.get_json(site, '/v1/status')['maintenance']
report_result(status == 503 and state == 'off', f'expected no change after a 503, got status={status} reply={reply} and maintenance={state}')
