#!/usr/bin/python3
"""Three requests have a known result: a maintenance that succeeded, and an unconfirmed Modbus proposal and an unconfirmed one-slot proposal that had ended before an order.
Expected: the event report does not print NOT APPLIED for the maintenance, and no time of application for the two ended proposals.

Usage: BINARY [--control]. The control has no maintenance and no order."""
from operator_harness import *

cluster = OperatorCluster(7, 1, ['--sheddable-kw', '20000', '--confirmation-count', '2'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
first_slot = get_slot()
cluster.run_client(5, 'propose', 50000)
time.sleep(2)
cluster.write_accepted_proposal(4, 60000)
time.sleep(1)
cluster.run_client(0, 'release')
if not IS_CONTROL:
    cluster.run_client(6, 'maintenance', 'on')
    time.sleep(2)
    cluster.run_client(6, 'maintenance', 'off')
    time.sleep(5)
    cluster.run_client(0, 'order', 70000)
time.sleep(2)
text, report = cluster.read_report(first_slot, get_slot() - 1)
wrong_rows = [' '.join(row.split()[4:]) for row in text.stdout.splitlines() if '_maintenance' in row and 'NOT APPLIED' in row or 'propose' in row and 'applied at' in row]
print(text.stdout)
report_result(bool(wrong_rows), f'wrong_rows={wrong_rows} (expected none)')
