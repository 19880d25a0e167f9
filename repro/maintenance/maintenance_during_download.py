#!/usr/bin/python3
"""`config apply` changes the zones of 16 sites. While the others still download it, `maintenance on` runs at six sites.
The download is prolonged by dropping its chunks for about 2 s. The only request, of 50,000 kW at site 2, then expires, and site 0 proposes 0 kW.
Expected (C9, N80; docs/deployment.md: "The limits of a running change count too"): some are refused, or the change is abandoned, and the load is restored.

Usage: BINARY [--control]. The control runs `on` after the change."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import join_threads, poll_until, start_thread, wait_until

ORIGIN = 15
ZONES, SITES = [4, 4, 1, 2, 4, 3, 4, 0, 4, 0, 3, 2, 4, 1, 1, 3], [1, 2, 3, 9, 10, 11]
cluster = Cluster(16, 3, ['--zones', '16'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(2, 50000, 50)
cluster.wait_for_output(50000)
document = cluster.cli.show_document(0)
for entry, zone in zip(document['controllers'], ZONES):
    entry['zone'] = f'z{zone}'
firewall.drop_all_datagrams(firewall.CONFIGURATION_CHUNKS)
change = start_thread(lambda: cluster.cli.apply_document(ORIGIN, document, check=False))
cluster.http.wait_for_stage(0, 'preparing')
if not IS_CONTROL:
    join_threads([start_thread(cluster.http.send_request, i, 'PUT', '/v1/maintenance') for i in SITES])
time.sleep(1)
assert firewall.count_drops(), 'no chunk of the configuration was dropped'
firewall.clear_rules()
change.join()
for i in SITES if IS_CONTROL else []:
    cluster.http.send_request(i, 'PUT', '/v1/maintenance')
wait_until(lambda: cluster.http.put_proposal(0, 0, 100000).status in (200, 504))
time.sleep(8)
has_fallen = poll_until(lambda: cluster.has_output(0, [0]), 20)
report_result(not has_fallen, f'expected 0 kW within 20 s; got {cluster.http.format_status(0)}')
