#!/usr/bin/python3
"""A new edge site starts 5 s before the change that adds it, as `config apply` advises.

Expected: it is live within 20 s of the change. --control starts it after the change.
"""
import re
import tempfile
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import poll_until

CORE_COUNT, SIZE = 9, 15
with tempfile.NamedTemporaryFile('w', suffix='.csv') as inventory:
    inventory.write('name,address,zone,edge,rate_kbit_s,delay_ms,jitter_ms,budget_per_slot\n')
    for i in range(SIZE):
        link = 'no,20000,3,1,1024' if i < CORE_COUNT else 'yes,2000,30,15,64'
        inventory.write(f'controller-{i},127.0.0.1:{API_PORT + i},zone-{i % 3},{link}\n')
    inventory.flush()
    cluster = Cluster(SIZE, 1, ['--inventory', inventory.name], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
entry = f"  - {{id: {SIZE}, name: new, address: '0.0.0.0:{API_PORT + SIZE}', zone: zone-1, link: 2000k_30ms_edge}}\n"
path = cluster.cli.write_edit(0, lambda text: re.sub(rf'.*{{id: {SIZE - 1},.*\n', lambda match: match[0] + entry, text))
if not IS_CONTROL:
    cluster.start_nodes([SIZE], config_path=path)
    time.sleep(5)
cluster.cli.run_with_address(0, 'config', 'apply', path)
if IS_CONTROL:
    cluster.start_nodes([SIZE], config_path=path)
is_live = poll_until(lambda: cluster.has_output(0), 20)
report_result(not is_live, f'expected a valid output, got {cluster.http.format_status(SIZE)}')
