#!/usr/bin/python3
"""A site is blocked, and an HTTP client refreshes a proposal of 8 slots in each slot. Acceptor 4 of 5 crashes, and the request later rises from 30,000 to 50,000 kW.
After a power cut, the vote logs of the other acceptors are corrupt, and the operator runs `gridpact resume`, as the status advises. The client proposes 0 kW.

Expected (O5, P4, P10): the output falls to 0 kW, there is no order, and the block that acceptor 4 has stored stays.
--control gives the proposal 10,000 slots instead of 8.
"""
import glob
import os
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(7, 1, ['--zones', '7'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.cli.run_with_address(0, 'block', 5)
for index in range(32):
    time.sleep(0.3 - time.time() % 0.25)
    assert cluster.http.put_proposal(6, 30000 if index < 24 else 50000, 10000 if IS_CONTROL else 8).status == 200, 'expected HTTP 200 for the proposal'
    if index == 8:
        cluster.kill_nodes([4])
cluster.wait_for_output(50000)
cluster.kill_nodes()
for i in range(4):
    for path in glob.glob(cluster.get_data_directory(i) + '/votes-*'):
        os.truncate(path, 0)
cluster.start_nodes(cluster.ids)
time.sleep(4)
cluster.cli.run_with_address(0, 'resume')
cluster.wait_for_output(50000)
cluster.http.put_confirmed_proposal(6, 0, 100000)
has_fallen = poll_until(lambda: cluster.has_output(0), 8)
status = cluster.http.get_status(6)
blocked = [site['id'] for site in status['blocked']]
report_result(not has_fallen or blocked != [5], f"expected (output_kw, valid)=(0, True), order=None and blocked=[5], got {cluster.http.get_output(6)}, order={status['order']} and blocked={blocked}")
