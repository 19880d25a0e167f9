#!/usr/bin/python3
"""A confirmed hold of 50,000 kW and an order of 30,000 kW stand for 10 minutes each. The clocks of all running controllers
step 1 h ahead together, as after a step of their time server.
Expected: the output stays at 50,000 kW until it is valid again, and for 5 s more, because under 2 of the
10 minutes have passed. --control omits the step."""
import time

from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until

INITIAL_OFFSET_S = 0.001
cluster = Cluster(5, 1)
cluster.start_nodes(cluster.ids, clock_offset_s=INITIAL_OFFSET_S)
cluster.wait_for_output(0)
cluster.http.put_confirmed_proposal(4, 50000, 2400)
require_success(cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 30000, 'slot_count': 2400}))
cluster.wait_for_output(50000)
for i in [] if IS_CONTROL else cluster.ids:
    cluster.set_clock_offset(i, INITIAL_OFFSET_S + 3600)
step_time = time.time()
time.sleep(2)
poll_until(lambda: cluster.has_output() or cluster.http.get_output_kw(0) != 50000, 100, 0.2)
# A hold of 0 kW ends the setpoint that refused slots retain.
cluster.modbus.write_proposal(1, 0)
lowest_kw = min(cluster.modbus.list_outputs_kw(0, 5))
report_result(lowest_kw < 50000, f'{time.time() - step_time:.0f} s after the step: expected 50000 kW, got {cluster.http.format_status(0)}')
