#!/usr/bin/python3
"""A dead site's Modbus hold of 80,000 kW is released. Later the cluster starts 8 h ahead and is rewound (docs/rewind.md).
Then another site asks for 50,000 kW and lowers to 0. Expected: the output returns to 0 kW, because the release has ended the old hold.

Usage: BINARY [--control] [--site-returns]. The control restarts twice with correct clocks. With --site-returns, the dead site starts after the rewind."""
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
dead_site, source, observer = cluster.list_others(cluster.committee)[:3]
survivors = cluster.list_others([dead_site])
cluster.modbus.write_confirmed_proposal(dead_site, 80000)
cluster.wait_for_output(80000)
time.sleep(2)
cluster.kill_nodes([dead_site])
time.sleep(2)
cluster.cli.run_with_id(observer, 'release')
cluster.wait_for_output(0)
time.sleep(2)
cluster.stop_nodes()
cluster.start_nodes(survivors, clock_offset_s=0 if IS_CONTROL else 8 * 3600)
cluster.wait_for_output(0)
time.sleep(2)
cluster.stop_nodes()
if not IS_CONTROL:
    print(cluster.cli.rewind_directories()[0])
cluster.start_nodes(cluster.ids if '--site-returns' in sys.argv else survivors)
cluster.wait_for_output(0)
time.sleep(2)
cluster.modbus.write_confirmed_proposal(source, 50000)
cluster.wait_for_output(50000)
time.sleep(1)
cluster.modbus.start_cyclic_writes({source: 0})
time.sleep(8)
print(cluster.http.format_status(observer))
output_kw = cluster.http.get_output_kw(observer)
report_result(output_kw != 0, f'output_kw={output_kw} 8 s after the only request was lowered to 0 (expected 0)')
