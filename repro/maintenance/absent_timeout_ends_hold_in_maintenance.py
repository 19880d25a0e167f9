#!/usr/bin/python3
"""With absent_hold_timeout_ms, a site whose relay keeps writing 70,000 kW over Modbus enters maintenance, and keeps running.

Expected: the output stays.
--control omits the maintenance.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result

RELAY_ID = 6
cluster = Cluster(7, 1)
cluster.edit_cluster_file(lambda text: set_key(text, 'absent_hold_timeout_ms', 5000))
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(RELAY_ID, 70000)
cluster.modbus.start_cyclic_writes({RELAY_ID: 70000})
cluster.wait_for_output(70000)
time.sleep(1)
if not IS_CONTROL:
    require_success(cluster.http.send_request(RELAY_ID, 'PUT', '/v1/maintenance'))
trace = cluster.modbus.trace_output(0, 20)
report_result(any(output and output.kilowatts < 70000 for _, output in trace), f'expected 70000 kW; got (elapsed_ms, output)={trace}')
