#!/usr/bin/python3
"""A site receives a Modbus request, an order and a release. Later it reboots with a clock that is one day behind, while its master keeps writing.
Expected: after the clock is corrected, the event report still lists these three requests, or fails.

Usage: BINARY [--control]. The control reboots with a correct clock."""
from operator_harness import *

cluster = OperatorCluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
first_slot = get_slot()
cluster.write_accepted_proposal(6, 70000)
cluster.wait_for_output(70000)
cluster.run_client(6, 'order', 90000)
time.sleep(1)
cluster.run_client(6, 'release')
cluster.wait_for_output(0)
time.sleep(1)
last_slot = get_slot() - 1
cluster.stop_nodes([6])
cluster.start_nodes([6], 0 if IS_CONTROL else -86400)
cluster.start_masters({6: 0})
time.sleep(3)
cluster.stop_nodes([6])
cluster.start_nodes([6])
cluster.wait_for_output(0)
text, report = cluster.read_report(first_slot, last_slot)
print(cluster.run_client(6, 'audit').stdout, text.stdout, text.stderr, sep='\n')
actions = [request['action'] for request in report['requests']]
report_result(text.returncode == 0 and actions != ['propose', 'order', 'release'], f'requests={actions}, exit_status={text.returncode} (expected propose, order, release)')
