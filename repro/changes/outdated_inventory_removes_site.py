#!/usr/bin/python3
"""Epoch 2 renames a site, and epoch 3 moves it. The inventory from `init` is then applied with one edited load.

Expected (C2): the file is refused, because it would undo both changes.
--control: only the move precedes the inventory.
"""
from harness import *


def format_inventory(first_load_kw):
    return 'name,address,zone,sheddable_kw\n' + ''.join(f'site-{i},127.0.{i}.2:{BASE_PORT + i},zone-{i},{20000 if i else first_load_kw}\n' for i in range(8))


inventory = tempfile.NamedTemporaryFile('w', suffix='.csv')
print(format_inventory(20000), file=inventory, flush=True)
cluster = Cluster(8, 1, ['--inventory', inventory.name])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
site = max(set(cluster.ids) - set(cluster.committee))
assert cluster.put_proposal(0, 0)[0] == 200 and cluster.put_proposal(site, 50000)[0] == 200
edits = [{'name': 'Riverside'}, {'address': f'127.9.{site}.2:{BASE_PORT + site}'}]
for edit in edits[IS_CONTROL:]:
    document = cluster.show_configuration(0)
    find_entry(document, site).update(edit)
    cluster.apply_configuration(0, document)
cluster.wait_for_output(50000)

with open(inventory.name, 'w') as file:
    file.write(format_inventory(21000))
exit_status, text = cluster.run_command('config', 'apply', inventory.name, cluster.get_address_flag(0))
print(text)
time.sleep(3)
cluster.print_statuses([0, site])
is_member = site in list_members(cluster.show_configuration(0))
report_result(exit_status == 0 and not is_member,
              f'expected a refusal, is_member=True for site {site} and output_kw=50000, got exit_status={exit_status}, is_member={is_member} and output_kw={cluster.read_output(0)[0]}')
