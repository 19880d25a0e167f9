#!/usr/bin/python3
"""A complete inventory is sorted by name together with its header row, so that two sites precede the header. One of them holds 20,000 kW.
Expected: `config apply` refuses the file or finds no change, because it lists every site. The output stays. `init` on it omits no site without a warning.

Usage: BINARY [--control]. The control leaves the header in the first line."""
import re
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT

cluster = Cluster(7, 1)
names = ['Derby', 'Epsom', 'Fulham', 'Grays', 'Hendon', 'Aston', 'Bexley']
header, rows = 'Controller Name,IP Address,Region', [f'{name},127.0.0.1:{API_PORT + i},zone-0' for i, name in enumerate(names)]
with open(cluster.config_path) as cluster_file:
    text = re.sub(r'controller-(\d)', lambda match: names[int(match[1])], cluster_file.read())
with open(cluster.config_path, 'w') as cluster_file:
    cluster_file.write(text)
inventory_path = cluster.directory + '/inventory.csv'
with open(inventory_path, 'w') as inventory_file:
    inventory_file.write('\n'.join([header] + sorted(rows) if IS_CONTROL else sorted([header] + rows)) + '\n')
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(0, 0)
cluster.modbus.write_confirmed_proposal(names.index('Aston'), 20000)
cluster.wait_for_output(20000)
for result in (cluster.cli.run_command('init', '--dir', cluster.directory + '/second', '--inventory', inventory_path, '--max-faults', 1, check=False),
               cluster.cli.run_with_id(0, 'config', 'apply', inventory_path, check=False)):
    print(result.stdout, result.stderr)
time.sleep(3)
output_kw, removed_count = cluster.http.get_output_kw(0), cluster.cli.run_with_id(0, 'config', 'show').stdout.count('removed: true')
report_result(output_kw != 20000 or removed_count > 0, f'output_kw={output_kw} (expected 20000), removed_count={removed_count} (expected 0)')
