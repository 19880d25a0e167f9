#!/usr/bin/python3
"""A relay sheds 80,000 kW. An operator orders 60,000 kW, which is confirmed and changes no output. Every process is killed directly afterwards; no power fails.
The acceptors' disks are replaced, and sites 5 and 6 keep theirs. The operator runs `resume`, and the relay returns to 0 kW.
Expected (O5, docs/deployment.md#lost-disks): the order stands, and the output falls to 60,000 kW.

Usage: BINARY [--control]. The control waits 6 s before the kill."""
from operator_harness import *

cluster = OperatorCluster(7, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(5, 80000)
cluster.wait_for_output(80000)
time.sleep(2)
# Sites 5 and 6 sync 1.4 and 1.6 s after each multiple of 5 s.
time.sleep((2 - time.time()) % 5)
cluster.run_client(6, 'order', 60000)
time.sleep(6 if IS_CONTROL else 1)
cluster.kill_nodes(cluster.ids)
cluster.erase_disks(cluster.committee)
cluster.start_nodes(cluster.ids)
wait_until(lambda: 'gridpact resume' in cluster.get_status(6).get('reason', ''))
cluster.run_client(6, 'resume')
cluster.wait_for_output(80000)
cluster.write_accepted_proposal(5, 0)
time.sleep(5)
report_result(cluster.get_output_kw(6) < 60000, cluster.describe_state(6) + ' (expected output_kw=60000)')
