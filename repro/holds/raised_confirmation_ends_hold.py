#!/usr/bin/python3
"""A dead site holds 50,000 kW. confirmation_count goes from 1 to 2. Two other sites ask for 80,000 kW, and then for 0.
Expected (P3, P4): the output returns to 50,000 kW, because nothing has ended the hold. --control leaves the configuration unchanged."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 2, ['--confirmation-count', '1'])
holder, sources = 8, [0, 1]
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(holder, 50000)
cluster.wait_for_output(50000)
time.sleep(3)
cluster.kill_nodes([holder])
time.sleep(2)
if not IS_CONTROL:
    result = cluster.cli.apply_edit(0, lambda text: text.replace('confirmation_count: 1', 'confirmation_count: 2') if 'confirmation_count' in text
                                    else text + 'policy: {confirmation_count: 2}\n', check=False)
    print(f'config apply: exit_status={result.exit_status} output={result.text!r}')
    time.sleep(2)
for i in sources:
    cluster.modbus.write_confirmed_proposal(i, 80000)
cluster.wait_for_output(80000)
time.sleep(2)
for i in sources:
    cluster.modbus.write_confirmed_proposal(i, 0)
lowest_kw = min(cluster.modbus.list_outputs_kw(2, 6))
print(cluster.http.get_summary(2))
report_result(lowest_kw < 50000, f'expected an output of at least 50000 kW; got lowest_output_kw={lowest_kw}')
