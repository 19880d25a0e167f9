#!/usr/bin/python3
"""A relay sheds 80,000 kW. An operator orders 60,000 kW, which is confirmed and changes no output. Every process is killed directly afterwards; no power fails.
The acceptors' disks are replaced, and sites 5 and 6 keep theirs. The operator runs `resume`, and the relay returns to 0 kW.
Expected (O5, docs/deployment.md#lost-disks): the order stands, and the output falls to 60,000 kW.

Usage: BINARY [--control]. The control waits 6 s before the kill."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result

cluster = Cluster(7, 1)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(5, 80000)
cluster.wait_for_output(80000)
time.sleep(2)
# Sites 5 and 6 sync 1.4 and 1.6 s after each multiple of 5 s.
time.sleep((2 - time.time()) % 5)
cluster.cli.run_with_id(6, 'order', 60000)
time.sleep(6 if IS_CONTROL else 1)
cluster.kill_nodes(cluster.ids)
start_and_resume(cluster, 6)
cluster.wait_for_output(80000)
cluster.modbus.write_confirmed_proposal(5, 0)
time.sleep(5)
report_result(cluster.http.get_output_kw(6) < 60000, cluster.http.format_status(6) + ' (expected output_kw=60000)')
