#!/usr/bin/python3
"""While the clocks are 8 h ahead, an HTTP source proposes 80,000 kW for 10 s. Another site crashes. The source replaces its proposal by 30,000 kW for 40 minutes.
The cluster is rewound (docs/rewind.md), and every site starts. Expected: the hold of 30,000 kW is kept, as `rewind apply` prints.

Usage: BINARY [--control]. The control runs with correct clocks, and restarts without a rewind."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(4, 1)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 8 * 3600)
cluster.wait_for_output(0)
source, (crashed_site,) = cluster.committee[0], cluster.list_others(cluster.committee)
time.sleep(1)
cluster.http.put_confirmed_proposal(source, 80000, 40)
cluster.wait_for_output(80000)
time.sleep(2)
cluster.kill_nodes([crashed_site])
cluster.http.put_confirmed_proposal(source, 30000, 9600)
cluster.wait_for_output(30000)
time.sleep(2)
cluster.stop_nodes()
if not IS_CONTROL:
    print(cluster.cli.rewind_directories()[source])
cluster.start_and_wait_for_output(30000)
time.sleep(13)
print(cluster.http.format_status(source))
output_kw = cluster.http.get_output_kw(source)
report_result(output_kw != 30000, f'output_kw={output_kw} 13 s after the start (expected 30000)')
