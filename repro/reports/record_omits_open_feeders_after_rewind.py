#!/usr/bin/python3
"""The controllers start with clocks that are 1 h ahead, and 35,000 kW are ordered. The cluster is rewound, and runs
with correct clocks. The breakers stay open, and their gateways keep reporting that.

Expected: the event report of 10 s after the rewind has the energy of those feeders, and shows them as still off.
--control uses correct clocks and a full stop without a rewind.
"""
import math
import time

from harness.http_gateways import Gateways, create_feeder_cluster, generate_rows, read_json_report, stop_cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

ORDER_KW = 35000
rows = generate_rows(site_count=5, feeder_count=3)
cluster = create_feeder_cluster(5, 1, rows)
gateways = Gateways(cluster, rows)
cluster.start_and_wait_for_output(0)
time.sleep(2)
stop_cluster(cluster)
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 3600)
cluster.wait_for_output(0)
time.sleep(1)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
wait_until(lambda: gateways.sum_off_kw() >= ORDER_KW)
time.sleep(2)
stop_cluster(cluster)
if not IS_CONTROL:
    cluster.cli.rewind_directories()
cluster.start_and_wait_for_output(ORDER_KW)
time.sleep(2)

first_slot = get_slot()
time.sleep(10)
report = read_json_report(cluster, first_slot)
shed_mwh = gateways.sum_off_kw() * (report['last_slot'] + 1 - first_slot) / 4 / 3.6e6
recorded_mwh = sum(site['shed_mwh'] or 0 for site in report['sites'])
open_count, still_off_count = len(gateways.list_open()), sum(feeder['still_off'] for feeder in report.get('feeders', []))
report_result(still_off_count != open_count or not math.isclose(recorded_mwh, shed_mwh, rel_tol=0.1),
              f'expected shed_mwh={shed_mwh:.4f} and {open_count} feeders still off, '
              f'got shed_mwh={recorded_mwh:.4f} and {still_off_count} feeders still off')
