#!/usr/bin/python3
"""During an order, the controllers restart with clocks that are 1 h ahead. The order is released at once, and all breakers
close. 25 s later the cluster is rewound, and runs with correct clocks.

Expected (R7; docs/record.md, `unknown_s`): the report counts the rewound period as unknown, and not as off, also if its range ends in that period.
--control uses correct clocks and a full stop without a rewind.
"""
import time

from harness.http_gateways import Gateways, create_feeder_cluster, generate_rows, read_json_report, stop_cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

ORDER_KW, SITE, TOLERANCE_S = 25000, 2, 8
rows = generate_rows(site_count=5, feeder_count=2)
cluster = create_feeder_cluster(5, 1, rows)
gateways = Gateways(cluster, rows)
cluster.start_and_wait_for_output(0)
time.sleep(1)
first_slot = get_slot()
cluster.cli.run_with_address(0, 'order', ORDER_KW)
wait_until(lambda: gateways.sum_off_kw() >= ORDER_KW)
time.sleep(2)
stop_cluster(cluster)
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 3600)
cluster.wait_for_output(ORDER_KW)
wait_until(lambda: cluster.cli.run_with_address(0, 'release', check=False).exit_status == 0)
wait_until(lambda: not gateways.list_open())
time.sleep(25)
rewound_slot = get_slot() - 8
stop_cluster(cluster)
if not IS_CONTROL:
    cluster.cli.rewind_directories()
cluster.start_and_wait_for_output(0)
time.sleep(3)
report, expected_s = read_json_report(cluster, first_slot), gateways.breakers[SITE, 0].sum_off_s(time.time())
rows_by_range = [next(feeder for feeder in each['feeders'] if feeder['site']['id'] == SITE)
                 for each in (report, read_json_report(cluster, first_slot, '--to', rewound_slot))]
report_result(any(row['off_s'] > expected_s + TOLERANCE_S for row in rows_by_range),
              f'expected off_s={expected_s:.1f}, got {rows_by_range}; site={report["sites"][SITE]}')
