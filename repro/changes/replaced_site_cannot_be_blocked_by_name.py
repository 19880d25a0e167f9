#!/usr/bin/python3
"""A site is removed, and added again under its name with the next id, as the messages of `config apply` advise.

Expected (A6, P10): `gridpact block NAME` blocks the only member with that name.
--control: the new site has another name.
"""
from harness import *

cluster = Cluster(7, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
name = 'controller-7' if IS_CONTROL else 'controller-6'
document = cluster.show_configuration(0)
remove_entries(document, [6])
public_key = cluster.run_checked('key', 'generate', '--config', cluster.directory + '/cluster.yaml', '--id', '7')
add_entry(document, name=name, public_key=public_key.strip())
cluster.apply_configuration(0, document)
for selector in (name, 'name:' + name):
    print(*cluster.run_command('block', selector, cluster.get_address_flag(0)))
    time.sleep(1)
blocked_ids = [site['id'] for site in cluster.get_status(0)['blocked']]
report_result(blocked_ids != [7], f'expected blocked_ids=[7], got {blocked_ids}')
