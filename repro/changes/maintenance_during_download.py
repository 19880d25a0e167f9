#!/usr/bin/python3
"""`config apply` changes the zones of 16 sites. While the others still download it, `maintenance on` runs at six sites.
The download is prolonged by dropping its chunks for about 2 s. The only request, of 50,000 kW at site 2, then expires, and site 0 proposes 0 kW.
Expected (C9, N80; docs/deployment.md: "The limits of a running change count too"): some are refused, or the change is abandoned, and the load is restored.

Usage: BINARY [--control]. The control runs `on` after the change."""
from harness import *

CHUNK_KIND, ORIGIN = 27, 15
ZONES, SITES = [4, 4, 1, 2, 4, 3, 4, 0, 4, 0, 3, 2, 4, 1, 1, 3], [1, 2, 3, 9, 10, 11]
cluster = Cluster(16, 3)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: cluster.put_proposal(2, 50000, 50)[0] == 200)
cluster.wait_for_output(50000)
document = cluster.show_configuration(0)
for entry, zone in zip(document['controllers'], ZONES):
    entry['zone'] = f'z{zone}'
run_nft(f'add rule inet probe input meta l4proto udp @th,67,5 {CHUNK_KIND} counter drop')
change = start_thread(cluster.try_configuration, ORIGIN, document)
wait_until(lambda: cluster.get_status(0)['configuration']['stage'] == 'preparing')
if not IS_CONTROL:
    for thread in [start_thread(cluster.send_request, i, 'PUT', '/v1/maintenance') for i in SITES]:
        thread.join()
time.sleep(1)
assert 'packets 0 ' not in run_nft('list chain inet probe input'), f'no datagram of kind {CHUNK_KIND} was dropped'
cluster.clear_rules()
change.join()
for i in SITES if IS_CONTROL else []:
    cluster.send_request(i, 'PUT', '/v1/maintenance')
wait_until(lambda: cluster.put_proposal(0, 0)[0] in (200, 504))
time.sleep(8)
has_fallen = poll_until(lambda: cluster.has_output(0, [0]), 20)
report_result(not has_fallen, f'expected 0 kW within 20 s; got {cluster.format_status(0)}')
