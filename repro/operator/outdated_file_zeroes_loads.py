#!/usr/bin/python3
"""A cluster starts without sheddable loads. Two operators each save `config show`. The first enters the loads of four sites, and applies the file.
The second enters the load of the fifth site in the outdated file, and applies it while 20,000 kW are shed.
Expected: the second file is refused, because it would undo epoch 2. The four sites keep their shares.

Usage: BINARY [--control]. In the control, the cluster starts with an load of 1 kW at every site."""
from operator_harness import *


def apply_loads(file_name, ids, kilowatts):
    text, path = shown_text, f'{cluster.directory}/{file_name}'
    for i in ids:
        text = re.sub(rf'(\{{id: {i},.*zone-0).*', rf'\1, sheddable_kw: {kilowatts}}}', text)
    with open(path, 'w') as edited_file:
        edited_file.write(text)
    return cluster.run_client(0, 'config', 'apply', path, check=False)


cluster = OperatorCluster(5, 1, ['--max-setpoint-kw', '100000'] + (['--sheddable-kw', '1'] if IS_CONTROL else []))
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
shown_text = cluster.run_client(0, 'config', 'show').stdout
assert apply_loads('first.yaml', range(4), 10000).returncode == 0
cluster.run_client(0, 'order', 20000)
result = apply_loads('second.yaml', [4], 1000)
print(result.stdout, result.stderr)
time.sleep(1)
shares_kw = [cluster.get_status(i)['output']['share_kw'] for i in cluster.ids]
report_result(result.returncode == 0, f'exit_status={result.returncode} for the outdated file (expected 1), shares_kw={shares_kw}')
