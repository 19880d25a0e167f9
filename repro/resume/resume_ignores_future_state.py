#!/usr/bin/python3
"""An order of 60,000 kW and a block stand. The cluster runs with clocks 8 h ahead. The clocks are corrected, and the acceptors start with empty disks; nobody rewinds.
Sites 5 to 8 keep their disks and show 60,000 kW. The status asks for `gridpact resume`, and does not mention the clocks. The operator runs it.
Expected (O5, docs/deployment.md#lost-disks): the cluster continues from 60,000 kW, or `resume` is refused. No output is a valid 0 kW.

Usage: BINARY [--control] [--behind]. In the control the clocks are always correct. With --behind they are correct at first, and 10 min behind at the last start."""
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import wait_for_resume_advice
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

IS_BEHIND = '--behind' in sys.argv
cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_id(8, 'order', 60000)
cluster.cli.run_with_id(8, 'block', 6)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL or IS_BEHIND else 8 * 3600)
cluster.wait_for_output(60000)
cluster.stop_nodes()
cluster.disks.erase_data(cluster.committee)
cluster.start_nodes(cluster.ids, clock_offset_s=-600 if IS_BEHIND and not IS_CONTROL else 0)
acceptor = cluster.committee[0]
wait_for_resume_advice(cluster, acceptor, 40)
wait_until(lambda: 'reason' in cluster.http.get_status(8))
print(cluster.http.get_status(8)['reason'])
cluster.cli.run_with_id(acceptor, 'resume', check=False)
time.sleep(10)
print(cluster.http.format_status(8), cluster.http.get_status(8)['reason'])
zero_count = cluster.count_valid(0)
if not (zero_count or IS_CONTROL or IS_BEHIND):
    # The remedy that the status names.
    cluster.stop_nodes()
    cluster.cli.rewind_directories()
    cluster.start_nodes(cluster.ids)
    wait_for_resume_advice(cluster, 8, 40)
    cluster.cli.run_with_id(8, 'resume', check=False)
    cluster.wait_for_output(60000)
report_result(zero_count, f'{zero_count} controllers show a valid 0 kW, and {cluster.count_valid(60000)} a valid 60,000 kW (expected none with 0 kW)')
