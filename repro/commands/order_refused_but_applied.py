#!/usr/bin/python3
"""The origin of a 2 s order receives no datagrams for 2.5 s, starting just after it has accepted the order.
Expected: if the reply is 409 or 503 ("does not take effect"), no controller sheds the ordered load."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import sleep_until_offset, start_thread

ORDER_KW, SLOT_COUNT, OUTAGE_S = 60000, 8, 2.5
cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
origin, fault_count, trial_count = 6, 0, 3
others = cluster.list_others([origin])
for trial in range(trial_count):
    time.sleep(2)
    replies = []
    sleep_until_offset(100)
    request_thread = start_thread(lambda: replies.append(cluster.http.send_request(origin, 'PUT', '/v1/order', {'setpoint_kw': ORDER_KW, 'slot_count': SLOT_COUNT})))
    time.sleep(0.03)
    if not IS_CONTROL:
        firewall.drop_datagrams(others, [origin])
    time.sleep(OUTAGE_S - 0.8)
    shedding_count = cluster.count_valid(ORDER_KW, others)
    time.sleep(0.8)
    firewall.clear_rules()
    request_thread.join()
    status, reply = replies[0]
    print(f'trial {trial}: status={status} reply={reply} controllers_with_valid_{ORDER_KW}_kw={shedding_count}')
    fault_count += status in (409, 503) and shedding_count > 0
    cluster.wait_for_output(0)
print(cluster.cli.run_with_address(origin, 'audit', '--commands', '--last', 2, check=False).text)
report_result(fault_count > 0, f'orders that were refused and shed load: expected 0, got {fault_count} of {trial_count}')
