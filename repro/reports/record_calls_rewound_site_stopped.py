#!/usr/bin/python3
"""An order of 70,000 kW stands. The cluster runs with clocks 8 h ahead, and is rewound. Site 6 is cut off when the controllers start again, and shows 70,000 kW to its
equipment throughout. It then rejoins.
Expected (O18, O20): the report calls its share taken, or at least unknown, for the time after the rewind.

Usage: BINARY [--control]. The control restarts with correct clocks, and has no rewind."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

SITE = 6
cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_id(0, 'order', 70000)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 8 * 3600)
cluster.wait_for_output(70000)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.rewind_directories()
firewall.isolate_nodes([SITE])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(70000, cluster.list_others([SITE]))
wait_until(lambda: cluster.modbus.read_output(SITE))
first_slot = get_slot() + 2
assert {output.kilowatts for _, output in cluster.modbus.trace_output(SITE, 6) if output} == {70000}
last_slot = get_slot() - 2
firewall.clear_rules()
cluster.wait_for_output(70000)
time.sleep(2)
result, report = cluster.cli.read_report(first_slot, last_slot)
print(result.stdout)
untaken_kw, site = max(period['untaken_kw'] or 0 for period in report['outputs']), report['sites'][SITE]
report_result(site['stopped_slots'] > 0, f"stopped_slots={site['stopped_slots']} untaken_kw={untaken_kw}, while Modbus reads of the site returned 70000 (expected stopped_slots=0)")
