#!/usr/bin/python3
# Upgrades from: b1f4541
"""A cluster of 7 (t = 2) on 128 kbit/s links with 100 ms of delay, which b1f4541 accepted, is upgraded in shadow mode. The operator then leaves shadow mode.
It tries `config apply`, then `config offline`, and then an edit of the cluster file with a full stop, which is how b1f4541 did it.

Expected (C1, O9; CHANGELOG.md: "Existing cluster files still open"): one of them works, and a request is shed.
Usage: BINARY OLD_BINARY [--control]. The control declares 90 ms of delay.
"""
from harness import *

cluster = Cluster(7, 2, ['--shadow', '--rate-kbit-s', 128, '--delay-ms', 90 if IS_CONTROL else 100], binary=BINARIES[1])
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.has_output(0), 30)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
cluster.binary = BINARIES[0]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0, timeout_s=30)

document = cluster.show_configuration(0)
document['policy']['shadow'] = False
exit_status, text = cluster.try_configuration(0, document)
print('config apply:', text.splitlines()[-1])
if exit_status != 0:
    cluster.kill_nodes(cluster.ids, signal.SIGTERM)
    record_file = cluster.directory + '/record'
    exit_status, text = cluster.run_command('config', 'offline', 'prepare', cluster.write_cluster_file(document), '--data-dir', cluster.get_data_directory(0), '--out', record_file)
    print('config offline prepare:', text.splitlines()[-1])
    for i in cluster.ids if exit_status == 0 else ():
        cluster.run_checked('config', 'offline', 'install', record_file, '--data-dir', cluster.get_data_directory(i))
    edited_text = open(cluster.initial_file).read().replace('shadow: true', 'shadow: false')
    with open(cluster.initial_file, 'w') as file:
        file.write(edited_text)
    cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0, timeout_s=30)
assert cluster.put_proposal(0, 50000)[0] == 200, 'expected HTTP 200 for the proposal'
is_shed = poll_until(lambda: cluster.has_output(50000), 10)
report_result(not is_shed, f"expected (output_kw, valid)=(50000, True) and shadow=False, got {cluster.read_output(0)} and shadow={cluster.get_status(0)['output']['shadow']}")
