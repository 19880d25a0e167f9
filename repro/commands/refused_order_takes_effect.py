#!/usr/bin/python3
"""An order of 60,000 kW stands. A second order, 90,000 kW for 8 slots, goes through a controller whose inbound link fails for 3 s.
Expected (A2): after status 409 or 503 nothing has changed, so the output stays at 60,000 kW. --control omits the link fault."""
import threading
import time

from harness import firewall
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, start_thread

cluster = Cluster(12, 2)
observer, origin = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
cluster.start_nodes(cluster.ids)
for _ in range(3):
    cluster.wait_for_output(ids=cluster.ids)
    time.sleep(2)
    require_success(cluster.http.send_request(observer, 'PUT', '/v1/order', {'setpoint_kw': 60000}))
    cluster.wait_for_output(60000)
    time.sleep(1)
    sleep_until_offset(120)
    if not IS_CONTROL:
        firewall.drop_datagrams(cluster.list_others([origin]), [origin])
    threading.Timer(3, firewall.clear_rules).start()
    replies = []
    sender = start_thread(lambda: replies.append(cluster.http.send_request(origin, 'PUT', '/v1/order', {'setpoint_kw': 90000, 'slot_count': 8}, 12)))
    outputs = list(dict.fromkeys(output.kilowatts for _, output in cluster.modbus.trace_output(observer, 6) if output))
    sender.join()
    print(f'reply={replies[0]} outputs_kw={outputs}')
    has_fault = replies[0][0] in (409, 503) and outputs != [60000]
    if has_fault:
        break
report_result(has_fault, f'status={replies[0][0]} outputs_kw={outputs} (expected [60000] after status 409 or 503)')
