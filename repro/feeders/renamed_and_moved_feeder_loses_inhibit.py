#!/usr/bin/python3
"""The feeder at point 0 of a site is inhibited, and the site is switched off for maintenance. One change of the table
renames that feeder, and a second one swaps its point with that of another feeder. The site returns, and all load is
ordered off. With --changes=1, the site keeps running, and a single change does both.

Expected: the feeder is still inhibited, and gets no command. --control keeps the site running during the two changes.
"""
import time

from harness.http_gateways import Gateways, Row, create_feeder_cluster, format_table, generate_rows
from harness.script import IS_CONTROL, get_option, report_result

SITE, TOTAL_KW = 2, 50000
change_count = 2 if IS_CONTROL else get_option('changes', 2)
is_site_stopped = change_count == 2 and not IS_CONTROL
rows = generate_rows(site_count=5, feeder_count=2)
cluster = create_feeder_cluster(5, 1, rows)
Gateways(cluster, rows)
cluster.start_and_wait_for_output(0)


def apply_site_rows(*site_rows: Row) -> None:
    table = format_table([*(row for row in rows if row[0] != SITE), *site_rows])
    cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('feeders.csv', table))


cluster.cli.run_with_address(SITE, 'inhibit', 'on', '--feeder', 'feeder-0')
if is_site_stopped:
    cluster.cli.run_with_address(SITE, 'maintenance', 'on')
    cluster.stop_nodes([SITE])
if change_count == 2:
    apply_site_rows((SITE, 'Mill Road', 5000, 1, 0), (SITE, 'feeder-1', 5000, 2, 1))
apply_site_rows((SITE, 'Mill Road', 5000, 1, 1), (SITE, 'feeder-1', 5000, 2, 0))
if is_site_stopped:
    cluster.start_nodes([SITE])
    cluster.http.wait_until(lambda: cluster.http.get_status(SITE).get('epoch') == 3)
    cluster.cli.run_with_address(SITE, 'maintenance', 'off')
cluster.wait_for_output(0)
time.sleep(1)
cluster.cli.run_with_address(0, 'order', TOTAL_KW)
time.sleep(3)
feeder = next(feeder for feeder in cluster.http.get_json(SITE, '/v1/feeders')['feeders'] if feeder['name'] == 'Mill Road')
report_result(feeder['command'] != 'none', f'Mill Road: expected inhibited=True and command=none, got {feeder}')
