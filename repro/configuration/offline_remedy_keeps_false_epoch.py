#!/usr/bin/python3
"""An acceptor misses epoch 2. After a full stop, the operator prepares an offline change there, and installs it. The next acceptor refuses the record, and says:
"prepare the change from this directory, and install that record everywhere". The operator does so.
Expected: every controller gives a slot the same epoch, and shows the same epoch 2.

Usage: BINARY [--control]. The control prepares only at the current acceptor."""
import json
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result


def prepare_record(i):
    edited_path = cluster.write_file('edited.yaml', cluster.cli.run_with_data_directory(i, 'config', 'show').stdout.replace('depth: 2', 'depth: 3'))
    cluster.cli.run_with_data_directory(i, 'config', 'offline', 'prepare', edited_path, '--out', record_path)


def install_record(i, check=True):
    return cluster.cli.run_with_data_directory(i, 'config', 'offline', 'install', record_path, check=check)


cluster = Cluster(7, 1)
record_path = cluster.directory + '/record'
stale_acceptor, current_acceptor = observers = cluster.committee[:2]
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.stop_nodes([stale_acceptor])
edited_path = cluster.write_file('edited.yaml', cluster.cli.run_with_id(current_acceptor, 'config', 'show').stdout.replace('shadow: false', 'shadow: true'))
slot = json.loads(cluster.cli.run_with_id(current_acceptor, 'config', 'apply', edited_path, '--json').stdout)['start_slot']
cluster.stop_nodes()
if not IS_CONTROL:
    prepare_record(stale_acceptor)
    install_record(stale_acceptor, check=False)
    print(install_record(current_acceptor, check=False).stderr)
prepare_record(current_acceptor)
for i in cluster.ids:
    install_record(i)
cluster.start_and_wait_for_output(0)
time.sleep(8)
epochs = [cluster.http.get_json(i, f'/v1/slots/{slot}')['epoch'] for i in observers]
version_count = len({cluster.cli.run_with_id(i, 'config', 'show', '--epoch', 2).stdout for i in observers})
report_result(epochs != [2, 2] or version_count != 1, f'epochs={epochs} of one slot (expected [2, 2]), version_count={version_count} of epoch 2 (expected 1)')
