#!/usr/bin/python3
"""A host gets a new IP address, and the operator mistypes it in `address`. Once that change is in force, the old address is removed. The operator then corrects `address`.

Expected (C4, S14; CHANGELOG: "While its host lacks its address, its UDP port is open on all addresses"): the controller follows without a restart.
--control: the old address is removed before the mistyped change.
"""
import subprocess
import tempfile
import time

from harness.cluster import Cluster
from harness.cluster_file import find_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import poll_until


def change_host_address(action, address):
    subprocess.run(['ip', 'address', action, address + '/32', 'dev', 'lo'], check=True)


def apply_address(address):
    document = cluster.cli.show_document(0)
    find_entry(document, 6)['address'] = f'{address}:{API_PORT + 6}'
    cluster.cli.apply_document(0, document)


with tempfile.NamedTemporaryFile('w', suffix='.csv') as inventory:
    inventory.write('name,address,zone\n')
    for i in range(7):
        change_host_address('add', f'10.0.{i}.2')
        inventory.write(f'site-{i},10.0.{i}.2:{API_PORT + i},zone-{i}\n')
    inventory.flush()
    cluster = Cluster(7, 1, ['--inventory', inventory.name], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
change_host_address('add', '10.9.6.2')
if IS_CONTROL:
    change_host_address('del', '10.0.6.2')
time.sleep(2)
apply_address('10.9.6.22')
if not IS_CONTROL:
    change_host_address('del', '10.0.6.2')
time.sleep(3)
apply_address('10.9.6.2')
assert cluster.http.put_proposal(0, 50000, 100000).status == 200
cluster.wait_for_output(50000, range(6))
has_followed = poll_until(lambda: cluster.has_output(50000, [6]), 45)
cluster.http.print_statuses([6])
report_result(not has_followed, f'expected (output_kw, valid)=(50000, True) at the moved site within 45 s, got {cluster.http.get_output(6)} in epoch {cluster.http.get_status(6)["epoch"]}')
