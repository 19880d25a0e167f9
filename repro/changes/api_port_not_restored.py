#!/usr/bin/python3
"""A site's port is changed, and the change is reverted at once.

Expected (C4; docs/configuration.md: the API listens "on the TCP port with the number of the controller's UDP port"): the API returns to the first port.
--control: 12 s pass between the changes.
"""
from harness import *

cluster = Cluster(7, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
for port in (15006, BASE_PORT + 6):
    document = cluster.show_configuration(0)
    find_entry(document, 6)['address'] = f'127.0.0.1:{port}'
    cluster.apply_configuration(0, document)
    time.sleep(12 if IS_CONTROL or port != 15006 else 0)
is_reachable = poll_until(lambda: cluster.get_status(6), 30)
print(*[line for line in cluster.read_log(6).splitlines() if 'API' in line], sep='\n')
report_result(not is_reachable, f'expected the API of site 6 on its configured port {BASE_PORT + 6} within 42 s, got is_reachable={is_reachable}')
