#!/usr/bin/python3
"""Epoch 2 renames a site, and epoch 3 moves it. The inventory from `init` is then applied with one edited load.

Expected (C2): the file is refused, because it would undo both changes.
--control: only the move precedes the inventory.
"""
import tempfile
import time

from harness.cluster import Cluster
from harness.cluster_file import find_entry, list_members
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS


def format_inventory(first_load_kw):
    return 'name,address,zone,sheddable_kw\n' + ''.join(f'site-{i},127.0.{i}.2:{API_PORT + i},zone-{i},{20000 if i else first_load_kw}\n' for i in range(8))


inventory = tempfile.NamedTemporaryFile('w', suffix='.csv')
print(format_inventory(20000), file=inventory, flush=True)
cluster = Cluster(8, 1, ['--inventory', inventory.name], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
site = max(set(cluster.ids) - set(cluster.committee))
assert cluster.http.put_proposal(0, 0, 100000).status == 200 and cluster.http.put_proposal(site, 50000, 100000).status == 200
edits = [{'name': 'Riverside'}, {'address': f'127.9.{site}.2:{API_PORT + site}'}]
for edit in edits[IS_CONTROL:]:
    document = cluster.cli.show_document(0)
    find_entry(document, site).update(edit)
    cluster.cli.apply_document(0, document)
cluster.wait_for_output(50000)

with open(inventory.name, 'w') as file:
    file.write(format_inventory(21000))
result = cluster.cli.run_with_address(0, 'config', 'apply', inventory.name, check=False)
print(result.text)
time.sleep(3)
cluster.http.print_statuses([0, site])
is_member = site in list_members(cluster.cli.show_document(0))
report_result(result.exit_status == 0 and not is_member,
              f'expected a refusal, is_member=True for site {site} and output_kw=50000, got exit_status={result.exit_status}, is_member={is_member} and output_kw={cluster.http.get_output(0).kilowatts}')
