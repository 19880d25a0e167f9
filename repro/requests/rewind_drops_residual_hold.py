#!/usr/bin/python3
"""A site has a Modbus hold of 50,000 kW and an HTTP hold of 60,000 kW for 15 s. The cluster is rewound by 8 h.
Expected (docs/rewind.md): the output is 50,000 kW once the HTTP hold has expired. --control puts the HTTP hold at another site."""
from harness import *

cluster = Cluster(5, 1)
cluster.clock_offset_s = 8 * 3600
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: cluster.write_proposal(4, 50000) == 0)
assert cluster.put_proposal(3 if IS_CONTROL else 4, 60000, 60)[0] == 200
cluster.wait_for_output(60000)
time.sleep(2)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
config_flags = ['--config', cluster.directory + '/cluster.yaml']
subprocess.run([cluster.binary, 'rewind', 'prepare', *config_flags], check=True, capture_output=True)
for i in cluster.ids:
    subprocess.run([cluster.binary, 'rewind', 'apply', *config_flags, '--id', str(i), '--data-dir', cluster.get_data_directory(i), '--confirm-time'],
                   check=True, stdout=subprocess.DEVNULL)
cluster.clock_offset_s = 0
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(60000)
time.sleep(18)
output_kw = cluster.read_output(0)[0]
report_result(output_kw != 50000, f'output_kw={output_kw}, expected 50000')
