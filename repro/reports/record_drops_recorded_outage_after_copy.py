#!/usr/bin/python3
"""A site's feeder has been off for 60 s under a constant order. The site is stopped, its data directory is copied with
`cp -a`, as for a new disk, and it starts from the copy at once. The copy has the whole record.

Expected (R5): the event report has the whole outage. Only the time from the end of the copy until the next reading is unknown.
--control restarts the site without the copy.
"""
import time

from harness.http_gateways import Gateways, create_feeder_cluster, generate_rows, read_json_report
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import get_slot, wait_until

ORDER_KW, SITE, TOLERANCE_S = 25000, 2, 8
rows = generate_rows(site_count=5, feeder_count=2)
cluster = create_feeder_cluster(5, 1, rows)
gateways = Gateways(cluster, rows)
cluster.start_and_wait_for_output(0)
time.sleep(1)
first_slot = get_slot()
cluster.cli.run_with_address(0, 'order', ORDER_KW)
wait_until(lambda: gateways.breakers[SITE, 0].is_open)
time.sleep(get_option('duration', 60))
cluster.stop_nodes([SITE])
if not IS_CONTROL:
    cluster.disks.back_up_data([SITE])
    cluster.disks.restore_data([SITE])
cluster.start_nodes([SITE])
cluster.wait_for_output(ORDER_KW)
time.sleep(3)
cluster.cli.run_with_address(0, 'release')
wait_until(lambda: not gateways.list_open())
time.sleep(2)
report, expected_s = read_json_report(cluster, first_slot), gateways.breakers[SITE, 0].sum_off_s(time.time())
row = next(feeder for feeder in report['feeders'] if feeder['site']['id'] == SITE)
report_result(row['off_s'] < expected_s - TOLERANCE_S,
              f'expected off_s={expected_s:.1f}, got {row} with unknown_slots={report["sites"][SITE]["unknown_slots"]}')
