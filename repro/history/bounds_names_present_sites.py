#!/usr/bin/python3
"""One controller without a request is killed while a silent Modbus master has a hold. All other controllers run.
Expected: the status names no bound that keeps load shed. --control omits the kills."""
from harness import *

cluster = Cluster(12, 2, ['--delay-ms', '25'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.write_proposal_with_retries(0, 50000) == 0, 'write of 50000 kW was refused, expected acceptance'
time.sleep(7)
named_sites = set()
for victim in cluster.ids[-3:]:
    if not IS_CONTROL:
        cluster.kill_nodes([victim])
    for _ in range(100):
        named_sites.update(map(str, cluster.get_json(0, '/v1/status')['bounds']))
        time.sleep(0.02)
    if not IS_CONTROL:
        cluster.start_nodes([victim])
    cluster.wait_for_output(50000)
    time.sleep(2)
report_result(bool(named_sites), f'bounds named {sorted(named_sites)} with at most one controller down (expected none)')
