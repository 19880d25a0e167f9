#!/usr/bin/python3
"""A proposal of 70,000 kW arrives while a release waits for its slot, and the release ends it (docs/policy.md#commands). It never sheds. Later another site sheds 90,000 kW.
Expected (O18; CHANGELOG: "Released and expired requests are not called applied"): the report does not call the first request applied.

Usage: BINARY [--control]. The control has no later event."""
import time

from harness.cluster import Cluster
from harness.modbus import sum_duration
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, sleep_until_offset, start_thread

cluster = Cluster(7, 1)
cluster.start_and_wait_for_output(0)
time.sleep(2)
first_slot = sleep_until_offset(30)
release = start_thread(cluster.http.send_request, 0, 'POST', '/v1/release')
time.sleep(0.06)
print('proposal:', cluster.http.put_proposal(5, 70000))
release.join()
assert not sum_duration(cluster.modbus.trace_output(0, 5), lambda output: output.kilowatts > 0), 'expected the release to end the proposal'
if not IS_CONTROL:
    cluster.modbus.write_confirmed_proposal(6, 90000)
    cluster.wait_for_output(90000)
time.sleep(2)
request, = (row for row in cluster.cli.read_report(first_slot - 2, get_slot() - 2)[1]['requests'] if row.get('setpoint_kw') == 70000)
report_result(request['applied_at'] is not None, f'expected applied_at=None; got {request}')
