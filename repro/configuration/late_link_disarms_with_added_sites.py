#!/usr/bin/python3
"""Three sites without a load were added and do not run yet (max_excluded = 2). The 5 acceptors lose power. The 2 other controllers keep running,
but their links to the acceptors return 6 s after the acceptors do.

Expected (G21; docs/protocol/configuration-epochs.md: added sites that never ran do not count toward max_excluded): a later request is shed.
In the control, the links return with the acceptors.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.added_sites import add_sites_with_zero_load, report_unserved_proposal
from harness.script import IS_CONTROL
from harness.settings import HTTP_OUTPUTS

cluster = Cluster(7, 1, ['--zones', '7', '--sheddable-kw', '20000'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
add_sites_with_zero_load(cluster)
acceptor_ids = cluster.cli.show_document(0)['committee']
cluster.kill_nodes(acceptor_ids)
firewall.isolate_nodes([i for i in range(7) if i not in acceptor_ids])
time.sleep(3)
if IS_CONTROL:
    firewall.clear_rules()
cluster.start_nodes(acceptor_ids)
time.sleep(6)
firewall.clear_rules()
time.sleep(3)
cluster.http.put_confirmed_proposal(1, 50000, 100000)
report_unserved_proposal(cluster, 50000)
