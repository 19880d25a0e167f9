#!/usr/bin/python3
"""One controller without a request is killed while a silent Modbus master has a hold. All other controllers run.
Expected: the status names no bound that keeps load shed. --control omits the kills."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(12, 2, ['--delay-ms', '25'])
cluster.start_and_wait_for_output(0)
assert cluster.modbus.write_proposal_with_retries(0, 50000) == 0, 'write of 50000 kW was refused, expected acceptance'
time.sleep(7)
named_sites = set()
for victim in cluster.ids[-3:]:
    if not IS_CONTROL:
        cluster.kill_nodes([victim])
    for _ in range(100):
        named_sites.update(map(str, cluster.http.get_status(0)['bounds']))
        time.sleep(0.02)
    if not IS_CONTROL:
        cluster.start_nodes([victim])
    cluster.wait_for_output(50000)
    time.sleep(2)
report_result(bool(named_sites), f'bounds named {sorted(named_sites)} with at most one controller down (expected none)')
