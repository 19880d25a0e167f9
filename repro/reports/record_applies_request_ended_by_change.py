#!/usr/bin/python3
"""In shadow mode with confirmation_count 2, one relay writes a test value, which nobody confirms. `config apply` leaves shadow mode, which ends that request.
Two other sites then shed 60,000 kW.
Expected (O18, P15): the event report does not call the test request applied.

Usage: BINARY [--control]. In the control, a release ends the request first."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

cluster = Cluster(7, 1, ['--shadow', '--confirmation-count', '2', '--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
first_slot = get_slot()
cluster.modbus.write_confirmed_proposal(1, 50000)
if IS_CONTROL:
    cluster.cli.run_with_id(1, 'release')
edited_path = cluster.write_file('edited.yaml', cluster.cli.run_with_id(0, 'config', 'show').stdout.replace('shadow: true', 'shadow: false'))
cluster.cli.run_with_id(0, 'config', 'apply', edited_path)
time.sleep(2)
cluster.modbus.write_confirmed_proposal(2, 60000)
time.sleep(2)
assert cluster.http.get_output_kw(0) == 0, 'expected that the test request has ended, and confirms nothing'
cluster.modbus.write_confirmed_proposal(3, 60000)
cluster.wait_for_output(60000)
time.sleep(2)
_, report = cluster.cli.read_report(first_slot, get_slot() - 3)
request = next(request for request in report['requests'] if request.get('setpoint_kw') == 50000)
report_result(request['applied_at'] is not None, f"expected applied_at=None; got applied_at={request['applied_at']} output_kw={request['output_kw']}")
