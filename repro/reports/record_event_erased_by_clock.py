#!/usr/bin/python3
"""All 7 sites shed 70,000 kW for 4 s. Afterwards one site reboots with a clock that is 20 s behind, and is fenced.
Expected: the event report still shows the event, which the six other sites have recorded.

Usage: BINARY [--control]. The control reboots with a correct clock."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
time.sleep(4)
first_slot = get_slot()
cluster.modbus.write_confirmed_proposal(0, 70000)
time.sleep(4)
cluster.modbus.write_confirmed_proposal(0, 0)
cluster.wait_for_output(0)
time.sleep(1)
last_slot = get_slot() - 1
assert max(period['output_kw'] for period in cluster.cli.read_report(first_slot, last_slot)[1]['outputs']) == 70000, 'expected 70000 kW in the first report'
wait_until(lambda: get_slot() >= first_slot + 72)
cluster.kill_nodes([6])
cluster.start_nodes([6], clock_offset_s=0 if IS_CONTROL else -20)
time.sleep(10)
cluster.stop_nodes([6])
cluster.start_nodes([6])
cluster.wait_for_output(0)
text, report = cluster.cli.read_report(first_slot, last_slot)
print(text.stdout, text.stderr)
highest_kw = max(period['output_kw'] or 0 for period in report['outputs'])
report_result(highest_kw != 70000, f'highest output_kw in the report={highest_kw}, exit_status={text.exit_status} (expected 70000)')
