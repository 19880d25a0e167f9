#!/usr/bin/python3
"""The default deployment of docs/deployment.md: an inventory without ports, and the API on loopback. On the host of controller 0, an operator runs
the example of `gridpact propose --help`: `gridpact propose --withdraw --config cluster.yaml --id 2`.
Expected: the command fails or reaches controller 2. The hold of controller 0 stays.

The other hosts' loopback APIs, which this host cannot reach, are on other ports here.
Usage: BINARY [--control]. In the control, each site has another port."""
from operator_harness import *

ports = [API_PORT + (100 * i if IS_CONTROL else 0) for i in range(5)]
with tempfile.NamedTemporaryFile('w', suffix='.csv') as inventory:
    inventory.write('name,address,zone\n' + ''.join(f'site{i},10.0.0.{i + 1}:{ports[i]},zone{i}\n' for i in range(5)))
    inventory.flush()
    cluster = OperatorCluster(5, 1, ['--inventory', inventory.name])
for i in cluster.ids:
    subprocess.run(['ip', 'address', 'add', f'10.0.0.{i + 1}/32', 'dev', 'lo'], check=True)
for i in cluster.ids:
    cluster.processes[i] = subprocess.Popen([cluster.binary, 'node', '--config', cluster.config_path, '--id', str(i), '--data-dir', cluster.get_data_directory(i),
        '--modbus-listen', f'127.0.0.1:{MODBUS_PORT + i}', *(['--api-listen', f'127.0.0.1:{API_PORT + i}'] if i else [])], stderr=subprocess.DEVNULL)
cluster.wait_for_output(0)
cluster.start_masters({4: 0})
assert cluster.put_proposal(2, 20000)[0] == 200 and cluster.put_proposal(0, 80000)[0] == 200, 'expected HTTP 200 for both proposals'
cluster.wait_for_output(80000)
withdrawal = cluster.run_client(2, 'propose', '--withdraw', check=False)
time.sleep(3)
output_kw = cluster.get_output_kw(4)
maintenance = cluster.run_client(2, 'maintenance', 'on', check=False)
print(withdrawal.stdout + withdrawal.stderr + maintenance.stdout + maintenance.stderr, cluster.describe_state(4), sep='')
report_result(output_kw != 80000 or 0 in cluster.get_status(4)['in_maintenance'],
              f"after commands with --id 2: exit_status={withdrawal.returncode} output_kw={output_kw} in_maintenance={cluster.get_status(4)['in_maintenance']} (expected 80000, and controller 0 in service)")
