#!/usr/bin/python3
"""A cluster starts without sheddable loads. Two operators each save `config show`. The first enters the loads of four sites, and applies the file.
The second enters the load of the fifth site in the outdated file, and applies it while 20,000 kW are shed.
Expected: the second file is refused, because it would undo epoch 2. The four sites keep their shares.

Usage: BINARY [--control]. In the control, the cluster starts with an load of 1 kW at every site."""
import re
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result


def apply_loads(file_name, ids, kilowatts):
    text, path = shown_text, f'{cluster.directory}/{file_name}'
    for i in ids:
        text = re.sub(rf'(\{{id: {i},.*zone-0).*', rf'\1, sheddable_kw: {kilowatts}}}', text)
    with open(path, 'w') as edited_file:
        edited_file.write(text)
    return cluster.cli.run_with_id(0, 'config', 'apply', path, check=False)


cluster = Cluster(5, 1, ['--max-setpoint-kw', '100000'] + (['--sheddable-kw', '1'] if IS_CONTROL else []))
cluster.start_and_wait_for_output(0)
shown_text = cluster.cli.run_with_id(0, 'config', 'show').stdout
assert apply_loads('first.yaml', range(4), 10000).exit_status == 0
cluster.cli.run_with_id(0, 'order', 20000)
result = apply_loads('second.yaml', [4], 1000)
print(result.stdout, result.stderr)
time.sleep(1)
shares_kw = [cluster.http.get_status(i)['output']['share_kw'] for i in cluster.ids]
report_result(result.exit_status == 0, f'exit_status={result.exit_status} for the outdated file (expected 1), shares_kw={shares_kw}')
