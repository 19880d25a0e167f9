#!/usr/bin/python3
"""A site's data directory is backed up while one of its feeders is shed. The event ends, and the breaker closes. 12 s
later, the site is restored from that backup.

Expected: the event report of the time after the event has no off time and no energy, because no breaker was open, and
the site has no record of that time. --control takes the backup after the event.
"""
import time

from harness.http_gateways import Gateways, create_feeder_cluster, generate_rows, read_json_report
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

ORDER_KW, SITE = 25000, 2
rows = generate_rows(site_count=5, feeder_count=3)
cluster = create_feeder_cluster(5, 1, rows)
gateways = Gateways(cluster, rows)
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
wait_until(lambda: gateways.breakers[SITE, 0].is_open)
time.sleep(2)
cluster.disks.back_up_data([SITE])
cluster.cli.run_with_address(0, 'release')
wait_until(lambda: not gateways.list_open())
time.sleep(2)
if IS_CONTROL:
    cluster.disks.back_up_data([SITE])
first_slot = get_slot()
time.sleep(10)
cluster.stop_nodes([SITE])
cluster.disks.restore_data([SITE])
cluster.start_nodes([SITE])
cluster.wait_for_output(0)
time.sleep(2)
assert len(gateways.breakers[SITE, 0].operation_times_s) == 2, 'expected one opening and one closing of the breaker'
report = read_json_report(cluster, first_slot)
off_s, unknown_slots = sum(feeder['off_s'] for feeder in report.get('feeders', [])), report['sites'][SITE]['unknown_slots']
report_result(off_s > 3, f'expected off_s=0, got off_s={off_s:.1f} and shed_mwh={report["sites"][SITE]["shed_mwh"]} with unknown_slots={unknown_slots}')
