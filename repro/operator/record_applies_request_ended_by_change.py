#!/usr/bin/python3
"""In shadow mode with confirmation_count 2, one relay writes a test value, which nobody confirms. `config apply` leaves shadow mode, which ends that request.
Two other sites then shed 60,000 kW.
Expected (O18, P15): the event report does not call the test request applied.

Usage: BINARY [--control]. In the control, a release ends the request first."""
from operator_harness import *

cluster = OperatorCluster(7, 1, ['--shadow', '--confirmation-count', '2', '--sheddable-kw', '20000'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
first_slot, edited_path = get_slot(), cluster.directory + '/edited.yaml'
cluster.write_accepted_proposal(1, 50000)
if IS_CONTROL:
    cluster.run_client(1, 'release')
with open(edited_path, 'w') as edited_file:
    edited_file.write(cluster.run_client(0, 'config', 'show').stdout.replace('shadow: true', 'shadow: false'))
cluster.run_client(0, 'config', 'apply', edited_path)
time.sleep(2)
cluster.write_accepted_proposal(2, 60000)
time.sleep(2)
assert cluster.get_output_kw(0) == 0, 'expected that the test request has ended, and confirms nothing'
cluster.write_accepted_proposal(3, 60000)
cluster.wait_for_output(60000)
time.sleep(2)
_, report = cluster.read_report(first_slot, get_slot() - 3)
request = next(request for request in report['requests'] if request.get('setpoint_kw') == 50000)
report_result(request['applied_at'] is not None, f"expected applied_at=None; got applied_at={request['applied_at']} output_kw={request['output_kw']}")
