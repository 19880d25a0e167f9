#!/usr/bin/python3
"""One site is cut off while the others shed 70,000 kW. Its history has the decisions afterwards.
Expected: `record --ids SITE` does not report an output of 0 kW with nothing untaken for those slots.

Usage: BINARY [--control]. The control reads all sites."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
firewall.isolate_nodes([6])
cluster.modbus.write_confirmed_proposal(0, 70000)
cluster.wait_for_output(70000, cluster.list_others([6]))
first_slot = get_slot() + 1
time.sleep(4)
last_slot = get_slot() - 1
cluster.modbus.write_confirmed_proposal(0, 0)
time.sleep(2)
firewall.clear_rules()
cluster.wait_for_output(0)
wait_until(lambda: all(slot.get('output_kw') == 70000 for slot in cluster.http.list_slots(6, first_slot, last_slot)))
text, report = cluster.cli.read_report(first_slot, last_slot, *([] if IS_CONTROL else ['--ids', 6]))
print(text.stdout, text.stderr)
periods = [(period['output_kw'], period['untaken_kw']) for period in report['outputs']]
report_result(any(output_kw == 0 for output_kw, _ in periods), f'(output_kw, untaken_kw)={periods} (expected (70000, 10000), or unknown)')
