#!/usr/bin/python3
# Upgrades from: f25f110d
"""The feeder at point 0 of a site is inhibited, and the site is switched off. A new table swaps the points of its two
feeders. The cluster is then upgraded by a full stop, the site returns, and all load is ordered off.

Expected: the inhibited feeder gets no command.
Usage: BINARY OLD_BINARY [--control]. The control switches the site off only after the change.
"""
import time

from harness.http_gateways import Gateways, create_feeder_cluster, format_table, generate_rows
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

SITE, TOTAL_KW = 2, 50000
rows = generate_rows(site_count=5, feeder_count=2)
cluster = create_feeder_cluster(5, 1, rows, binary=OLD_BINARY)
Gateways(cluster, rows)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(SITE, 'inhibit', 'on', '--feeder', 'feeder-0')
if not IS_CONTROL:
    cluster.stop_nodes([SITE])
swapped = [(SITE, 'feeder-0', 5000, 1, 1), (SITE, 'feeder-1', 5000, 2, 0)]
table = format_table([*(row for row in rows if row[0] != SITE), *swapped])
cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('feeders.csv', table))
cluster.http.wait_for_stage(0, 'stable')
cluster.stop_nodes(cluster.ids if IS_CONTROL else cluster.list_others([SITE]))
cluster.binary = BINARY
cluster.start_and_wait_for_output(0)
cluster.http.wait_until(lambda: cluster.http.get_status(SITE).get('epoch') == 2)
time.sleep(2)
cluster.cli.run_with_address(0, 'order', TOTAL_KW)
time.sleep(3)
feeders = cluster.http.get_json(SITE, '/v1/feeders')['feeders']
feeder = next(feeder for feeder in feeders if feeder['name'] == 'feeder-0')
report_result(feeder['command'] != 'none', f'feeder-0: expected command=none, got {feeder}')
