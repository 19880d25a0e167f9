#!/usr/bin/python3
"""`config apply` changes the zones of 16 sites, and replaces one acceptor. While it is scheduled, `maintenance on` runs at six sites. No process fails.
The only request, of 50,000 kW at site 2, then expires, and site 0 proposes 0 kW.
Expected (C9, N39): the load is restored.

Usage: BINARY [--control]. The control runs `on` after the change."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import join_threads, poll_until, start_thread

ZONES, SITES = [4, 4, 1, 2, 4, 3, 4, 0, 4, 0, 3, 2, 4, 1, 1, 3], [1, 2, 3, 9, 10, 11]
cluster = Cluster(16, 3, ['--zones', '16'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(2, 50000, 50)
expiry_time = time.monotonic() + 13
cluster.wait_for_output(50000)
document = cluster.cli.show_document(0)
for entry, zone in zip(document['controllers'], ZONES):
    entry['zone'] = f'z{zone}'
document['committee'] = cluster.committee[:-1] + [15]
change = start_thread(cluster.cli.apply_document, 0, document)
cluster.http.wait_for_stage(0, 'scheduled')
if IS_CONTROL:
    change.join()
join_threads([start_thread(cluster.http.send_request, i, 'PUT', '/v1/maintenance') for i in SITES] + [change])
assert cluster.http.get_status(0)['epoch'] == 2
cluster.http.put_confirmed_proposal(0, 0, 100000)
time.sleep(max(0, expiry_time - time.monotonic()))
has_fallen = poll_until(lambda: cluster.has_output(0, [0]), 12)
report_result(not has_fallen, f'expected 0 kW within 12 s; got {cluster.http.format_status(0)}')
