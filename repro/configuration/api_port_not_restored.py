#!/usr/bin/python3
"""A site's port is changed, and the change is reverted at once.

Expected (C4; docs/configuration.md: the API listens "on the TCP port with the number of the controller's UDP port"): the API returns to the first port.
--control: 12 s pass between the changes.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import find_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(7, 1, ['--zones', '7'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
for port in (15006, API_PORT + 6):
    document = cluster.cli.show_document(0)
    find_entry(document, 6)['address'] = f'127.0.0.1:{port}'
    cluster.cli.apply_document(0, document)
    time.sleep(12 if IS_CONTROL or port != 15006 else 0)
is_reachable = poll_until(lambda: cluster.http.get_status(6), 30)
print(*[line for line in cluster.read_log(6).splitlines() if 'API' in line], sep='\n')
report_result(not is_reachable, f'expected the API of site 6 on its configured port {API_PORT + 6} within 42 s, got is_reachable={is_reachable}')
