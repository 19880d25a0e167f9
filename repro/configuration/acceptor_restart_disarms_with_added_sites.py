#!/usr/bin/python3
"""Three sites without a load were added and do not run yet (max_excluded = 2). The 5 acceptors are down for 3 s, up to three times. The 2 other controllers keep running.

Expected (G21; docs/protocol/configuration-epochs.md: added sites count toward max_excluded only after a restart of the whole cluster): a later request is shed.
In the control, the acceptors are paused instead of restarted.
"""
import signal
import time

from harness.cluster import Cluster
from harness.scenarios.added_sites import add_sites_with_zero_load, report_unserved_proposal
from harness.script import IS_CONTROL
from harness.settings import HTTP_OUTPUTS

cluster = Cluster(7, 1, ['--zones', '7', '--sheddable-kw', '20000'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
add_sites_with_zero_load(cluster)
acceptor_ids = cluster.cli.show_document(0)['committee']
for _ in range(3):
    if IS_CONTROL:
        cluster.signal_nodes(acceptor_ids, signal.SIGSTOP)
        time.sleep(3)
        cluster.signal_nodes(acceptor_ids, signal.SIGCONT)
    else:
        cluster.kill_nodes(acceptor_ids)
        time.sleep(3)
        cluster.start_nodes(acceptor_ids)
    time.sleep(5)
cluster.http.put_confirmed_proposal(1, 50000, 100000)
report_unserved_proposal(cluster, 50000)
