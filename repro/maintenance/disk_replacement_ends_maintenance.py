#!/usr/bin/python3
"""A site is put into maintenance and switched off, and its disk is replaced. The other sites list it as in maintenance.
It starts again, nobody runs `maintenance off`, and 25,000 kW are ordered.

Expected: the site stays fenced, and none of its breakers opens. --control keeps the disk.
"""
import time

from harness.http_gateways import Gateways, create_feeder_cluster, generate_rows
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 25000, 2
rows = generate_rows(site_count=5, feeder_count=3)
cluster = create_feeder_cluster(5, 1, rows)
gateways = Gateways(cluster, rows)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(SITE, 'maintenance', 'on')
cluster.stop_nodes([SITE])
cluster.disks.erase_data([] if IS_CONTROL else [SITE])
time.sleep(2)
assert cluster.http.get_status(0)['in_maintenance'] == [SITE], f'site 0 does not list site={SITE} as in maintenance'
cluster.start_nodes([SITE])
time.sleep(5)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
wait_until(lambda: gateways.sum_off_kw() >= ORDER_KW)
time.sleep(1)
open_points = [point for site, point in gateways.list_open() if site == SITE]
report_result(open_points, f'expected open_points=[], got open_points={open_points} and maintenance={cluster.http.get_status(SITE)["maintenance"]}')
