#!/usr/bin/python3
"""Controller 1 is stopped. A process starts under its id with the key file of controller 0, and with a cluster file in
which the public keys of the two are exchanged.

Expected: it shares no datagram key with controller 0, as with the others. --control gives it a fresh key instead.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import find_entry
from harness.script import IS_CONTROL, report_result

cluster = Cluster(5, 1)
cluster.start_and_wait_for_output(0)
document = cluster.cli.show_document(0)
cluster.stop_nodes([1])
cluster.disks.erase_data([1])
first, second = find_entry(document, 0), find_entry(document, 1)
if IS_CONTROL:
    second['public_key'] = cluster.cli.run_with_id(9, 'key', 'generate').stdout.strip()
else:
    first['public_key'], second['public_key'] = second['public_key'], first['public_key']
key_path = f'{cluster.directory}/keys/{9 if IS_CONTROL else 0}.key'
cluster.start_nodes([1], config_path=cluster.write_document(document), flags=['--site-key', key_path])
time.sleep(4)
assert cluster.http.get_status(2)['counters']['forged_datagrams'] > 0, 'controller 2 has refused no datagram'
accepted_count = cluster.http.get_status(1)['counters']['received_datagrams']
report_result(accepted_count > 0, f'expected no authentic datagram from controller 0, got accepted_count={accepted_count}')
