#!/usr/bin/python3
"""A site with a hold enters maintenance and is switched off. All other controllers then restart together.
Expected (C9, R12): their status still says that the hold's owner is in maintenance. The control restarts them one at a time."""
import signal, time
from harness import IS_CONTROL, Cluster, report_result, wait_until

SITE = 6
cluster = Cluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.put_proposal(SITE, 50000)[0] == 200
assert cluster.run_cli(SITE, 'maintenance', 'on')[0] == 0
cluster.kill_nodes([SITE], signal.SIGTERM)
wait_until(lambda: cluster.get_json(0, '/v1/status')['in_maintenance'])
others = cluster.list_others([SITE])
for ids in [[i] for i in others] if IS_CONTROL else [others]:
    cluster.kill_nodes(ids, signal.SIGTERM)
    cluster.start_nodes(ids)
    cluster.wait_for_output(50000)
time.sleep(8)
in_maintenance = cluster.get_json(0, '/v1/status')['in_maintenance']
hold_line = next(line for line in cluster.run_cli(0, 'status')[1].splitlines() if line.startswith('Hold'))
report_result(not in_maintenance, f'in_maintenance={in_maintenance} (expected site {SITE}); {hold_line}')
