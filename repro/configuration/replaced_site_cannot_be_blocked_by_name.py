#!/usr/bin/python3
"""A site is removed, and added again under its name with the next id, as the messages of `config apply` advise.

Expected (A6, P10): `gridpact block NAME` blocks the only member with that name.
--control: the new site has another name.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import add_entry, remove_entries
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

cluster = Cluster(7, 1, ['--zones', '7'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
name = 'controller-7' if IS_CONTROL else 'controller-6'
document = cluster.cli.show_document(0)
remove_entries(document, [6])
public_key = cluster.cli.run_with_id(7, 'key', 'generate').stdout
add_entry(document, name=name, public_key=public_key.strip())
cluster.cli.apply_document(0, document)
for selector in (name, 'name:' + name):
    print(cluster.cli.run_with_address(0, 'block', selector, check=False))
    time.sleep(1)
blocked_ids = [site['id'] for site in cluster.http.get_status(0)['blocked']]
report_result(blocked_ids != [7], f'expected blocked_ids=[7], got {blocked_ids}')
