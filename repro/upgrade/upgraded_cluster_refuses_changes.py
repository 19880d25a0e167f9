#!/usr/bin/python3
# Upgrades from: b1f4541
"""A cluster of 7 (t = 2) on 128 kbit/s links with 100 ms of delay, which b1f4541 accepted, is upgraded in shadow mode. The operator then leaves shadow mode.
It tries `config apply`, then `config offline`, and then an edit of the cluster file with a full stop, which is how b1f4541 did it.

Expected (C1, O9; CHANGELOG.md: "Existing cluster files still open"): one of them works, and a request is shed.
Usage: BINARY OLD_BINARY [--control]. The control declares 90 ms of delay.
"""
from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, wait_until

cluster = Cluster(7, 2, ['--zones', '7', '--shadow', '--rate-kbit-s', 128, '--delay-ms', 90 if IS_CONTROL else 100], binary=OLD_BINARY, clients=HTTP_OUTPUTS)
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.has_output(0), 30)
cluster.stop_nodes(cluster.ids)
cluster.binary = BINARY
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0, timeout_s=30)

document = cluster.cli.show_document(0)
document['policy']['shadow'] = False
result = cluster.cli.apply_document(0, document, check=False)
print('config apply:', result.text.splitlines()[-1])
if result.exit_status != 0:
    cluster.stop_nodes(cluster.ids)
    record_file = cluster.directory + '/record'
    result = cluster.cli.run_with_data_directory(0, 'config', 'offline', 'prepare', cluster.write_document(document), '--out', record_file, check=False)
    print('config offline prepare:', result.text.splitlines()[-1])
    for i in cluster.ids if result.exit_status == 0 else ():
        cluster.cli.run_with_data_directory(i, 'config', 'offline', 'install', record_file)
    cluster.edit_cluster_file(lambda text: text.replace('shadow: true', 'shadow: false'))
    cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0, timeout_s=30)
assert cluster.http.put_proposal(0, 50000, 100000).status == 200, 'expected HTTP 200 for the proposal'
is_shed = poll_until(lambda: cluster.has_output(50000), 10)
report_result(not is_shed, f"expected (output_kw, valid)=(50000, True) and shadow=False, got {cluster.http.get_output(0)} and shadow={cluster.http.get_status(0)['output']['shadow']}")
