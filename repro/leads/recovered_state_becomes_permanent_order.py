#!/usr/bin/python3
"""A site is blocked, and an HTTP client refreshes a proposal of 8 slots in each slot. Acceptor 4 of 5 crashes, and the request later rises from 30,000 to 50,000 kW.
After a power cut, the vote logs of the other acceptors are corrupt, and the operator runs `gridpact resume`, as the status advises. After `release --absent`, the client proposes 0 kW.

Expected (O5, P4, P10): the output falls to 0 kW, there is no order, and the block that acceptor 4 has stored stays.
--control gives the proposal 10,000 slots instead of 8.
"""
import glob
from harness import *

cluster = Cluster(7, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(1)
cluster.run_checked('block', 5, cluster.get_address_flag(0))
for index in range(32):
    time.sleep(0.3 - time.time() % 0.25)
    assert cluster.put_proposal(6, 30000 if index < 24 else 50000, 10000 if IS_CONTROL else 8)[0] == 200, 'expected HTTP 200 for the proposal'
    if index == 8:
        cluster.kill_nodes([4])
cluster.wait_for_output(50000)
cluster.kill_nodes(list(cluster.processes))
for i in range(4):
    for path in glob.glob(cluster.get_data_directory(i) + '/votes-*'):
        os.truncate(path, 0)
cluster.start_nodes(cluster.ids)
time.sleep(4)
cluster.run_checked('resume', cluster.get_address_flag(0))
cluster.wait_for_output(50000)
cluster.run_checked('release', '--absent', cluster.get_address_flag(0))
wait_until(lambda: cluster.put_proposal(6, 0)[0] == 200)
has_fallen = poll_until(lambda: cluster.has_output(0), 8)
status = cluster.get_status(6)
blocked = [site['id'] for site in status['blocked']]
report_result(not has_fallen or blocked != [5], f"expected (output_kw, valid)=(0, True), order=None and blocked=[5], got {cluster.read_output(6)}, order={status['order']} and blocked={blocked}")
