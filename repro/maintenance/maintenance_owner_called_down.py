#!/usr/bin/python3
"""A site with a hold enters maintenance and is switched off. All other controllers then restart together.
Expected (C9, R12): their status still says that the hold's owner is in maintenance. The control restarts them one at a time."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import wait_until

SITE = 6
cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(SITE, 50000).status == 200
cluster.cli.run_with_address(SITE, 'maintenance', 'on')
cluster.stop_nodes([SITE])
wait_until(lambda: cluster.http.get_status(0)['in_maintenance'])
others = cluster.list_others([SITE])
for ids in [[i] for i in others] if IS_CONTROL else [others]:
    cluster.stop_nodes(ids)
    cluster.start_nodes(ids)
    cluster.wait_for_output(50000)
time.sleep(8)
in_maintenance = cluster.http.get_status(0)['in_maintenance']
hold_line = next(line for line in cluster.cli.run_with_address(0, 'status', check=False).text.splitlines() if line.startswith('Hold'))
report_result(not in_maintenance, f'in_maintenance={in_maintenance} (expected site {SITE}); {hold_line}')
