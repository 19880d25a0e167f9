#!/usr/bin/python3
"""A hand-edited inventory has an unquoted thousands separator: `12,000` as a load, before an empty proposal_cap_kw cell. The row has 6 fields, and the header 5.
Expected: `config apply` refuses the line, as it does if the last cell is filled, or reads 12,000 kW. The site keeps a fifth of the output, and may propose.

Usage: BINARY [--control]. The control quotes the number."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT

cluster = Cluster(5, 1, ['--sheddable-kw', '10000'])
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_id(0, 'order', 20000)
site, inventory_path = 4, cluster.directory + '/inventory.csv'
with open(inventory_path, 'w') as inventory_file:
    inventory_file.write('name,address,zone,sheddable_kw,proposal_cap_kw\n')
    for i in cluster.ids:
        load_text = '12000' if i != site else '"12,000"' if IS_CONTROL else '12,000'
        inventory_file.write(f'controller-{i},127.0.0.1:{API_PORT + i},zone-0,{load_text},\n')
result = cluster.cli.run_with_id(0, 'config', 'apply', inventory_path, check=False)
print(result.stdout, result.stderr)
assert result.exit_status in (0, 2)
time.sleep(1)
cluster.wait_for_output(20000)
share_kw, status_code = cluster.http.get_status(site)['output']['share_kw'], cluster.http.put_proposal(site, 30000).status
report_result(share_kw != 4000, f'share_kw={share_kw} (expected 4000), status_code={status_code} of a proposal (expected 200)')
