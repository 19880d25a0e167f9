#!/usr/bin/python3
"""An inventory without ports has a new name at the address of a site whose port differs from the first controller's.

Expected (C5): the inventory is refused, because it "has a new name at a removed site's address".
--control: the inventory states the ports.
"""
import tempfile

from harness.cluster import Cluster
from harness.cluster_file import list_members
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS


def format_inventory(has_ports):
    return 'name,address,zone\n' + ''.join(f'site-{i},127.0.{i}.2{f":{API_PORT + i}" if has_ports else ""},zone-{i}\n' for i in range(7))


inventory = tempfile.NamedTemporaryFile('w', suffix='.csv')
print(format_inventory(True), file=inventory, flush=True)
cluster = Cluster(7, 1, ['--inventory', inventory.name], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
with open(inventory.name, 'w') as file:
    file.write(format_inventory(IS_CONTROL).replace('site-6', 'Riverside'))
result = cluster.cli.run_with_address(0, 'config', 'apply', inventory.name, check=False)
print(result.text)
is_member = 6 in list_members(cluster.cli.show_document(0))
report_result(not is_member, f'expected a refusal and is_member=True for site 6, got exit_status={result.exit_status} and is_member={is_member}')
