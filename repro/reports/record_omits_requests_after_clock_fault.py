#!/usr/bin/python3
"""A site receives a Modbus request, an order and a release. Later it reboots with a clock that is one day behind, while its master keeps writing.
Expected: after the clock is corrected, the event report still lists these three requests, or fails.

Usage: BINARY [--control]. The control reboots with a correct clock."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
first_slot = get_slot()
cluster.modbus.write_confirmed_proposal(6, 70000)
cluster.wait_for_output(70000)
cluster.cli.run_with_id(6, 'order', 90000)
time.sleep(1)
cluster.cli.run_with_id(6, 'release')
cluster.wait_for_output(0)
time.sleep(1)
last_slot = get_slot() - 1
cluster.stop_nodes([6])
cluster.start_nodes([6], clock_offset_s=0 if IS_CONTROL else -86400)
cluster.modbus.start_cyclic_writes({6: 0})
time.sleep(3)
cluster.stop_nodes([6])
cluster.start_nodes([6])
cluster.wait_for_output(0)
text, report = cluster.cli.read_report(first_slot, last_slot)
print(cluster.cli.run_with_id(6, 'audit').stdout, text.stdout, text.stderr, sep='\n')
actions = [request['action'] for request in report['requests']]
report_result(text.exit_status == 0 and actions != ['propose', 'order', 'release'], f'requests={actions}, exit_status={text.exit_status} (expected propose, order, release)')
