#!/usr/bin/python3
"""`config apply` changes the zones of 16 sites, and replaces one acceptor. While it is scheduled, `maintenance on` runs at six sites. No process fails.
The only request, of 50,000 kW at site 2, then expires, and site 0 proposes 0 kW.
Expected (C9, N39): the load is restored.

Usage: BINARY [--control]. The control runs `on` after the change."""
from harness import *

ZONES, SITES = [4, 4, 1, 2, 4, 3, 4, 0, 4, 0, 3, 2, 4, 1, 1, 3], [1, 2, 3, 9, 10, 11]
cluster = Cluster(16, 3)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: cluster.put_proposal(2, 50000, 50)[0] == 200)
expiry_time = time.monotonic() + 13
cluster.wait_for_output(50000)
document = cluster.show_configuration(0)
for entry, zone in zip(document['controllers'], ZONES):
    entry['zone'] = f'z{zone}'
document['committee'] = cluster.committee[:-1] + [15]
change = start_thread(cluster.apply_configuration, 0, document)
wait_until(lambda: cluster.get_status(0)['configuration']['stage'] == 'scheduled')
if IS_CONTROL:
    change.join()
for thread in [start_thread(cluster.send_request, i, 'PUT', '/v1/maintenance') for i in SITES] + [change]:
    thread.join()
assert cluster.get_status(0)['epoch'] == 2
wait_until(lambda: cluster.put_proposal(0, 0)[0] == 200)
time.sleep(max(0, expiry_time - time.monotonic()))
has_fallen = poll_until(lambda: cluster.has_output(0, [0]), 12)
report_result(not has_fallen, f'expected 0 kW within 12 s; got {cluster.format_status(0)}')
