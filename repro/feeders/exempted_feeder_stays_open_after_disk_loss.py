#!/usr/bin/python3
"""A site fails with its disk while one of its feeders is shed. The order is released, and the operator makes that
feeder exempt. The site then returns with an empty disk, and its gateway reports the breaker as open.

Expected: the exempt feeder gets no command on a guess, and its site shows it in the state `stranded`. Nothing tells it from
one that is normally open, so it is in no total. --control keeps the disk, and expects it to close.
"""
import time

from harness.http_gateways import Gateways, create_feeder_cluster, format_table, generate_rows
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

ORDER_KW, SITE = 25000, 2
rows = generate_rows(site_count=5, feeder_count=3)
cluster = create_feeder_cluster(5, 1, rows)
gateways = Gateways(cluster, rows)
breaker = gateways.breakers[SITE, 0]
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
wait_until(lambda: breaker.is_open)
time.sleep(2)
cluster.kill_nodes([SITE])
cluster.disks.erase_data([] if IS_CONTROL else [SITE])
time.sleep(2)
cluster.cli.run_with_address(0, 'release')
wait_until(lambda: gateways.list_open() == [(SITE, 0)])

exempt_rows = [(i, name, nominal_kw, 'exempt' if (i, point) == (SITE, 0) else priority, point) for i, name, nominal_kw, priority, point in rows]
cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('exempt.csv', format_table(exempt_rows)))
cluster.start_nodes([SITE], config_path=cluster.write_file('current.yaml', cluster.cli.show_configuration(0)))
cluster.wait_for_output(0)
is_closed = poll_until(lambda: not breaker.is_open, 15)
state = cluster.http.get_json(SITE, '/v1/feeders')['feeders'][0]['state']
report_result(not is_closed if IS_CONTROL else (breaker.command, state) != ('none', 'stranded'),
              f'expected the state stranded without a command, got is_open={breaker.is_open}, command={breaker.command} and state={state}')
