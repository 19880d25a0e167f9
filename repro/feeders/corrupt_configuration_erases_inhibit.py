#!/usr/bin/python3
"""A running cluster gets a feeder table, and a feeder is inhibited. While its controller is stopped, the 6 KB
of the file configuration-2 are zeroed. The file `inhibits` is intact. The controller starts, and fetches epoch 2
from its peers. 25,000 kW are then ordered.

Expected: the inhibited feeder gets no command, and its breaker stays closed. --control omits the corruption.
"""
import pathlib
import time

from harness.cluster import Cluster
from harness.http_gateways import Gateways, format_table, generate_rows
from harness.script import BINARY, IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import wait_until

ORDER_KW, SITE = 25000, 2
rows = generate_rows(site_count=5, feeder_count=3)
cluster = Cluster(5, 1, ['--zones', 5, '--breaker-timeout', '3s'], BINARY, HTTP_OUTPUTS)
gateways = Gateways(cluster, rows)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('feeders.csv', format_table(rows)))
wait_until(lambda: cluster.http.get_status(SITE)['epoch'] == 2)
cluster.cli.run_with_address(SITE, 'inhibit', 'on', '--feeder', 'feeder-0')
cluster.stop_nodes([SITE])
if not IS_CONTROL:
    path = pathlib.Path(cluster.get_data_directory(SITE), 'configuration-2')
    path.write_bytes(bytes(path.stat().st_size))
cluster.start_nodes([SITE])
cluster.wait_for_output(0)
time.sleep(2)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
wait_until(lambda: gateways.sum_off_kw() >= ORDER_KW)
time.sleep(1)
breaker = gateways.breakers[SITE, 0]
report_result(breaker.command != 'none' or breaker.operation_times_s,
              f'inhibited feeder: expected command=none and is_open=False, got command={breaker.command} and is_open={breaker.is_open}')
