#!/usr/bin/python3
"""Three requests have a known result: a maintenance that succeeded, and an unconfirmed Modbus proposal and an unconfirmed one-slot proposal that had ended before an order.
Expected: the event report does not print NOT APPLIED for the maintenance, and no time of application for the two ended proposals.

Usage: BINARY [--control]. The control has no maintenance and no order."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

cluster = Cluster(7, 1, ['--sheddable-kw', '20000', '--confirmation-count', '2'])
cluster.start_and_wait_for_output(0)
first_slot = get_slot()
assert 'HTTP 504' in str(cluster.cli.run_with_id(5, 'propose', 50000, check=False)), 'no second site confirms the proposal'
time.sleep(2)
cluster.modbus.write_confirmed_proposal(4, 60000)
time.sleep(1)
cluster.cli.run_with_id(0, 'release')
if not IS_CONTROL:
    cluster.cli.run_with_id(6, 'maintenance', 'on')
    time.sleep(2)
    cluster.cli.run_with_id(6, 'maintenance', 'off')
    time.sleep(5)
    cluster.cli.run_with_id(0, 'order', 70000)
time.sleep(2)
text, report = cluster.cli.read_report(first_slot, get_slot() - 1)
wrong_rows = [' '.join(row.split()[4:]) for row in text.stdout.splitlines() if '_maintenance' in row and 'NOT APPLIED' in row or 'propose' in row and 'applied at' in row]
print(text.stdout)
report_result(bool(wrong_rows), f'wrong_rows={wrong_rows} (expected none)')
