#!/usr/bin/python3
"""The path between a cell and its active hub fails, while that hub still reaches the core. All other paths work.

Expected: the edge sites use their standby hub, and every order in the next 60 s is applied at all sites.
--control blocks the path to the standby hub instead. --blocked=N blocks it for only N of the 4 edge sites.
"""
import json
import re
import tempfile
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import poll_until

CORE_COUNT, SIZE = 7, 11
with tempfile.NamedTemporaryFile('w', suffix='.csv') as inventory:
    inventory.write('name,address,zone,edge,rate_kbit_s,delay_ms,jitter_ms,budget_per_slot\n')
    for i in range(SIZE):
        link = 'no,20000,3,1,1024' if i < CORE_COUNT else 'yes,2000,30,15,64'
        inventory.write(f'controller-{i},127.0.0.1:{API_PORT + i},zone-{i % 3},{link}\n')
    inventory.flush()
    cluster = Cluster(SIZE, 1, ['--inventory', inventory.name], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(3)
hub = json.loads(re.findall(r'hubs: (\[.*?])', cluster.read_cluster_file())[0])[int(IS_CONTROL)]
edge_ids = range(CORE_COUNT, CORE_COUNT + get_option('blocked', 4))
firewall.drop_datagrams(edge_ids, [hub])
firewall.drop_datagrams([hub], edge_ids)
start_s, failures = time.time(), []
for index in range(20):
    time.sleep(max(0, start_s + 3 * (index + 1) - time.time()))
    kilowatts, elapsed_s = 1000 * (index + 1), round(time.time() - start_s)
    status = cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': kilowatts}).status
    if not poll_until(lambda: cluster.has_output(kilowatts), 2):
        failures.append((elapsed_s, status, cluster.count_valid(kilowatts)))
report_result(failures, f'expected no failed order, got (elapsed_s, status, valid_site_count)={failures}')
