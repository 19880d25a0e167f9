#!/usr/bin/python3
"""An order of 70,000 kW stands. The cluster runs with clocks 8 h ahead, and is rewound. Site 6 is cut off when the controllers start again, and shows 70,000 kW to its
equipment throughout. It then rejoins.
Expected (O18, O20): the report calls its share taken, or at least unknown, for the time after the rewind.

Usage: BINARY [--control]. The control restarts with correct clocks, and has no rewind."""
from operator_harness import *

SITE = 6
cluster = OperatorCluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.run_client(0, 'order', 70000)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, 0 if IS_CONTROL else 8 * 3600)
cluster.wait_for_output(70000)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.rewind_directories()
cluster.isolate_nodes([SITE])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(70000, cluster.list_others([SITE]))
wait_until(lambda: cluster.read_output(SITE))
first_slot = get_slot() + 2
assert {output[0] for _, output in cluster.trace_output(SITE, 6) if output} == {70000}
last_slot = get_slot() - 2
cluster.clear_rules()
cluster.wait_for_output(70000)
time.sleep(2)
result, report = cluster.read_report(first_slot, last_slot)
print(result.stdout)
untaken_kw, site = max(period['untaken_kw'] or 0 for period in report['outputs']), report['sites'][SITE]
report_result(site['stopped_slots'] > 0, f"stopped_slots={site['stopped_slots']} untaken_kw={untaken_kw}, while Modbus reads of the site returned 70000 (expected stopped_slots=0)")
