#!/usr/bin/python3
"""With clocks that are 20 s ahead, an operator orders 70,000 kW and releases it. The cluster is rewound, and runs through that time again.

Expected: the audit log marks the order as rewound, but not a later one, and the event report of that time lists no order.
--control uses correct clocks and a full stop without a rewind, and expects the order in both.
"""
import time

from harness.cluster import Cluster
from harness.http_gateways import read_json_report, stop_cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

REWOUND_KW, LATER_KW = 70000, 35000
cluster = Cluster(5, 1, ['--sheddable-kw', 100000])


def set_order(kilowatts: int) -> None:
    wait_until(lambda: cluster.cli.run_with_address(0, 'order', kilowatts, check=False).exit_status == 0)
    cluster.wait_for_output(kilowatts)


def find_entry(kilowatts: int) -> dict:
    entries = cluster.http.get_json(0, '/v1/audit?commands=true')['entries']
    return next(entry for entry in entries if entry.get('setpoint_kw') == kilowatts and entry['outcome'] == 'decided')


cluster.start_and_wait_for_output(0)
time.sleep(1)
first_slot = get_slot()
stop_cluster(cluster)
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 20)
cluster.wait_for_output(0)
set_order(REWOUND_KW)
order_slot = find_entry(REWOUND_KW)['slot']
set_order(0)
stop_cluster(cluster)
if not IS_CONTROL:
    cluster.cli.rewind_directories()
    assert get_slot() < order_slot - 8, f'the rewind has ended in slot {get_slot()}, expected well before {order_slot}'
cluster.start_and_wait_for_output(0)
wait_until(lambda: get_slot() > order_slot + 8, 40)
set_order(LATER_KW)
time.sleep(2)
is_marked = [find_entry(kilowatts).get('rewound', False) for kilowatts in (REWOUND_KW, LATER_KW)]
reported_kw = {command.get('setpoint_kw') for command in read_json_report(cluster, first_slot)['commands']}
is_listed = [kilowatts in reported_kw for kilowatts in (REWOUND_KW, LATER_KW)]
report_result(is_marked != [not IS_CONTROL, False] or is_listed != [IS_CONTROL, True], f'is_marked={is_marked} is_listed={is_listed}')
