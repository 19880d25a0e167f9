#!/usr/bin/python3
"""A host's IP address is replaced, and then `address` is edited, in the order of docs/configuration.md#changes.

Expected (C4): the controller follows without a restart, and applies the next output.
--control: the host keeps its previous address beside the new one.
"""
import subprocess
import tempfile
import time

from harness.cluster import Cluster
from harness.cluster_file import find_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import poll_until

with tempfile.NamedTemporaryFile('w', suffix='.csv') as inventory:
    inventory.write('name,address,zone\n')
    for i in range(7):
        subprocess.run(['ip', 'address', 'add', f'10.0.{i}.2/32', 'dev', 'lo'], check=True)
        inventory.write(f'site-{i},10.0.{i}.2:{API_PORT + i},zone-{i}\n')
    inventory.flush()
    cluster = Cluster(7, 1, ['--inventory', inventory.name], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)

subprocess.run(['ip', 'address', 'add', '10.9.6.2/32', 'dev', 'lo'], check=True)
if not IS_CONTROL:
    subprocess.run(['ip', 'address', 'del', '10.0.6.2/32', 'dev', 'lo'], check=True)
time.sleep(2)
document = cluster.cli.show_document(0)
find_entry(document, 6)['address'] = f'10.9.6.2:{API_PORT + 6}'
print(cluster.cli.apply_document(0, document).text)
assert cluster.http.put_proposal(0, 50000, 100000).status == 200
cluster.wait_for_output(50000, range(6))
has_followed = poll_until(lambda: cluster.has_output(50000, [6]), 45)
cluster.http.print_statuses([0, 6])
report_result(not has_followed, f'expected (output_kw, valid)=(50000, True) at the moved site within 45 s, got {cluster.http.get_output(6)} in epoch {cluster.http.get_status(6)["epoch"]}')
