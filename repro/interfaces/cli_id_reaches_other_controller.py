#!/usr/bin/python3
"""The default deployment of docs/deployment.md: an inventory without ports, and the API on loopback. On the host of controller 0, an operator runs
the example of `gridpact propose --help`: `gridpact propose --withdraw --config cluster.yaml --id 2`.
Expected: the command fails or reaches controller 2. The hold of controller 0 stays.

The other hosts' loopback APIs, which this host cannot reach, are on other ports here.
Usage: BINARY [--control]. In the control, each site has another port."""
import subprocess
import tempfile
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT

ports = [API_PORT + (100 * i if IS_CONTROL else 0) for i in range(5)]
with tempfile.NamedTemporaryFile('w', suffix='.csv') as inventory:
    inventory.write('name,address,zone\n' + ''.join(f'site{i},10.0.0.{i + 1}:{ports[i]},zone{i}\n' for i in range(5)))
    inventory.flush()
    cluster = Cluster(5, 1, ['--inventory', inventory.name])
for i in cluster.ids:
    subprocess.run(['ip', 'address', 'add', f'10.0.0.{i + 1}/32', 'dev', 'lo'], check=True)
for i in cluster.ids:
    cluster.start_nodes([i], flags=['--api-listen', f'127.0.0.1:{API_PORT + i}'] if i else [])
cluster.wait_for_output(0)
cluster.modbus.start_cyclic_writes({4: 0})
assert cluster.http.put_proposal(2, 20000).status == 200 and cluster.http.put_proposal(0, 80000).status == 200, 'expected HTTP 200 for both proposals'
cluster.wait_for_output(80000)
withdrawal = cluster.cli.run_with_id(2, 'propose', '--withdraw', check=False)
time.sleep(3)
output_kw = cluster.http.get_output_kw(4)
maintenance = cluster.cli.run_with_id(2, 'maintenance', 'on', check=False)
print(withdrawal.stdout + withdrawal.stderr + maintenance.stdout + maintenance.stderr, cluster.http.format_status(4), sep='')
report_result(output_kw != 80000 or 0 in cluster.http.get_status(4)['in_maintenance'],
              f"after commands with --id 2: exit_status={withdrawal.exit_status} output_kw={output_kw} in_maintenance={cluster.http.get_status(4)['in_maintenance']} (expected 80000, and controller 0 in service)")
