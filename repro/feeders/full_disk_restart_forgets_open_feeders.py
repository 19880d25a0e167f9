#!/usr/bin/python3
"""All disks are full, and 25,000 kW are ordered, which opens five feeders. A rolling restart follows. No disk is lost.

Expected: the restarts open no further breaker. --control leaves free space on the disks.
"""
import time

from harness.http_gateways import Gateways, create_feeder_cluster, generate_rows
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW = 25000
rows = generate_rows(site_count=5, feeder_count=3)
cluster = create_feeder_cluster(5, 1, rows)
gateways = Gateways(cluster, rows)
for i in cluster.ids:
    cluster.disks.mount_tmpfs(i, 8192)
cluster.start_and_wait_for_output(0)
# An acceptor preallocates its overflow file within 5 s.
time.sleep(7)
for i in [] if IS_CONTROL else cluster.ids:
    cluster.disks.fill_disk(i)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
time.sleep(5)
assert gateways.sum_off_kw() == ORDER_KW, f'off_kw={gateways.sum_off_kw()}, expected {ORDER_KW} before the restarts'
for i in cluster.ids:
    cluster.stop_nodes([i])
    cluster.start_nodes([i])
    wait_until(lambda: (status := cluster.http.get_status(i)) and status['live'] and status['voting_problem'] == '')
    time.sleep(2)
time.sleep(3)
totals = [' '.join(line.split()[:3]) for line in cluster.cli.run_with_address(0, 'fleet').stdout.splitlines() if line.startswith(('Shed', 'Stranded'))]
report_result(gateways.sum_off_kw() != ORDER_KW, f'expected off_kw={ORDER_KW}, got off_kw={gateways.sum_off_kw()} and fleet={totals}')
