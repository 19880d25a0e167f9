#!/usr/bin/python3
"""An operator sends rising orders, one at a time, while undeclared delays raise and lower the stride.
Expected: the slot of each 200 reply is the first whose output_kw has the order. The control has no delay."""
import random
import time

from harness.scenarios.overload import DelayedCluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, start_thread

cluster, errors, order_count, accepted_count = DelayedCluster(5, 1), [], 0, 0
random.seed(1)
thread = start_thread(cluster.cycle_overloads, 3)
while thread.is_alive():
    order_count += 1
    time.sleep(random.random() / 2)
    sent_slot, stride = get_slot(), cluster.http.get_status(0).get('stride_slots')
    code, reply = cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': order_count}, 15)
    if code == 200:
        accepted_count += 1
        outputs = [row.get('output_kw') for row in cluster.http.list_slots(0, sent_slot, get_slot())]
        if order_count not in outputs or sent_slot + outputs.index(order_count) != reply['slot']:
            errors.append(f'setpoint_kw={order_count} stride={stride} reply_index={reply["slot"] - sent_slot} outputs={outputs}')
assert accepted_count, 'no order got HTTP 200'
assert IS_CONTROL or cluster.highest_stride > 1, 'the cluster took no stride'
report_result(bool(errors), '; '.join([f'order_count={order_count}'] + errors))
