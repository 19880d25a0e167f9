#!/usr/bin/python3
"""While over max_excluded sites are down, a site proposes 200,000 kW for 5 s. The cluster stops before that ends, and `config offline` sets its first min_hold_ms.
Expected (docs/policy.md#after-an-outage): the request began and ended while nothing was applied, so it sheds nothing after the start.

Usage: BINARY [--control]. The control makes the same full stop without the change."""
from operator_harness import *

cluster = OperatorCluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.put_proposal(cluster.committee[1], 0)[0] == 200
edited_path, record_path = cluster.directory + '/edited.yaml', cluster.directory + '/record'
with open(edited_path, 'w') as edited_file:
    edited_file.write(cluster.run_client(site, 'config', 'show').stdout.replace('min_hold_ms: 0', 'min_hold_ms: 60000'))
cluster.kill_nodes(absent)
time.sleep(3)
assert not cluster.read_output(site)[2], 'the cluster is still armed'
end_time = time.time() + 6
assert cluster.put_proposal(site, 200000, 20)[0] in (200, 504)
time.sleep(1)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.run_cli('config', 'offline', 'prepare', edited_path, '--data-dir', cluster.get_data_directory(site), '--out', record_path, check=True)
    for i in cluster.ids:
        cluster.run_cli('config', 'offline', 'install', record_path, '--data-dir', cluster.get_data_directory(i), check=True)
time.sleep(max(0, end_time - time.time()))
cluster.start_nodes(cluster.ids)
wait_until(lambda: (cluster.read_output(site) or (0, 0))[1])
changes = cluster.trace_output(site, 3)
report_result(any(output and output[0] for _, output in changes), f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 0 kW throughout')
