#!/usr/bin/python3
"""A site has a Modbus hold of 50,000 kW and an HTTP hold of 60,000 kW for 15 s. The cluster is rewound by 8 h.
Expected (docs/rewind.md): the output is 50,000 kW once the HTTP hold has expired. --control puts the HTTP hold at another site."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(5, 1)
cluster.start_nodes(cluster.ids, clock_offset_s=8 * 3600)
cluster.wait_for_output(0)
cluster.modbus.write_confirmed_proposal(4, 50000, timeout_s=20)
assert cluster.http.put_proposal(3 if IS_CONTROL else 4, 60000, 60).status == 200
cluster.wait_for_output(60000)
time.sleep(2)
cluster.stop_nodes(cluster.ids)
cluster.cli.prepare_rewind()
for i in cluster.ids:
    cluster.cli.apply_rewind(i, '--confirm-time')
cluster.start_and_wait_for_output(60000)
time.sleep(18)
output_kw = cluster.modbus.read_output(0).kilowatts
report_result(output_kw != 50000, f'output_kw={output_kw}, expected 50000')
