#!/usr/bin/python3
"""While the clocks are 8 h ahead, an HTTP proposal of 80,000 kW for 15 s expires. A Modbus master at another site holds 30,000 kW.
The cluster is rewound (docs/rewind.md) with every site present, and the master lowers its request to 0.
Expected: the output falls to 0 kW, because the HTTP proposal had ended before the rewind.

Usage: BINARY [--control]. The control runs with correct clocks, and restarts without a rewind."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(7, 1)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 8 * 3600)
cluster.wait_for_output(0)
http_site, modbus_site = cluster.list_others(cluster.committee)
cluster.http.put_confirmed_proposal(http_site, 80000, 60)
cluster.wait_for_output(80000)
cluster.modbus.write_confirmed_proposal(modbus_site, 30000)
time.sleep(10)
cluster.wait_for_output(30000)
time.sleep(2)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.rewind_directories()
cluster.start_and_wait_for_output(30000)
cluster.modbus.write_confirmed_proposal(modbus_site, 0)
# Its site cannot know after a restart whether its HTTP source had a hold too.
cluster.http.send_request(modbus_site, 'DELETE', '/v1/proposal')
time.sleep(5)
print(cluster.http.format_status(modbus_site))
output_kw = cluster.http.get_output_kw(modbus_site)
report_result(output_kw != 0, f'output_kw={output_kw} 5 s after the only request was lowered to 0 (expected 0)')
