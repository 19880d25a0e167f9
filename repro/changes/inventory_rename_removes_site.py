#!/usr/bin/python3
"""An inventory without ports has a new name at the address of a site whose port differs from the first controller's.

Expected (C5): the inventory is refused, because it "has a new name at a removed site's address".
--control: the inventory states the ports.
"""
from harness import *


def format_inventory(has_ports):
    return 'name,address,zone\n' + ''.join(f'site-{i},127.0.{i}.2{f":{BASE_PORT + i}" if has_ports else ""},zone-{i}\n' for i in range(7))


inventory = tempfile.NamedTemporaryFile('w', suffix='.csv')
print(format_inventory(True), file=inventory, flush=True)
cluster = Cluster(7, 1, ['--inventory', inventory.name])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
with open(inventory.name, 'w') as file:
    file.write(format_inventory(IS_CONTROL).replace('site-6', 'Riverside'))
exit_status, text = cluster.run_command('config', 'apply', inventory.name, cluster.get_address_flag(0))
print(text)
is_member = 6 in list_members(cluster.show_configuration(0))
report_result(not is_member, f'expected a refusal and is_member=True for site 6, got exit_status={exit_status} and is_member={is_member}')
