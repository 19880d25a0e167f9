#!/usr/bin/python3
"""With clocks 25 s ahead, the cluster sheds 70,000 kW and restores it. It is rewound, and runs through the same time again, now with a true event of 35,000 kW
during which site 6 is stopped. `record --from` reports on that event.
Expected (O18, O20, docs/record.md#precision: "Intervals overlap. The one recorded later counts"): the running sites took 5,000 kW, and site 6 nothing.

Usage: BINARY [--control]. In the control, nothing is shed under the wrong clocks."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

OFFSET_S = 25
cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=OFFSET_S)
cluster.wait_for_output(0)
first_slot = get_slot() + 4 * OFFSET_S
for kilowatts in (0 if IS_CONTROL else 70000, 0):
    cluster.modbus.write_confirmed_proposal(0, kilowatts)
    cluster.wait_for_output(kilowatts)
    time.sleep(1.5)
last_slot = get_slot() + 4 * OFFSET_S
cluster.stop_nodes()
cluster.cli.rewind_directories()
cluster.start_and_wait_for_output(0)
cluster.stop_nodes([6])
cluster.modbus.write_confirmed_proposal(1, 35000)
cluster.wait_for_output(35000)
assert get_slot() < first_slot
wait_until(lambda: get_slot() > last_slot + 8, 40)
cluster.start_nodes([6])
cluster.wait_for_output(35000)
time.sleep(2)
result, report = cluster.cli.read_report(first_slot, last_slot)
print(result.stdout)
taken_kw = [site['taken_kw'] or 0 for site in report['sites']]
report_result(taken_kw != [5000] * 6 + [0], f'taken_kw={taken_kw}, exit_status={result.exit_status} (expected 5000 at sites 0 to 5, and 0 at site 6)')
