#!/usr/bin/python3
"""A site is cut off before a hold is written. All other controllers lose power, and return; the hold's site and two others start 4 s later (t = 4).
The cut ends during the outage. No disk is lost. Expected (P3, P7): the output stays at 80,000 kW. --control also restarts the site that was cut off."""
import threading
import time

from harness import firewall
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result

cluster = Cluster(19, 4, ['--zones', '4'])
holder, stale_site, late_sites, observer = 0, 6, [0, 13, 18], 3
cluster.start_and_wait_for_output(0)
time.sleep(3)
firewall.isolate_nodes([stale_site])
time.sleep(2)
connected = cluster.list_others([stale_site])
require_success(cluster.http.put_proposal(observer, 0))
require_success(cluster.http.put_proposal(holder, 80000))
cluster.wait_for_output(80000, connected)
time.sleep(4)
restarted = cluster.ids if IS_CONTROL else connected
cluster.kill_nodes(restarted)
firewall.clear_rules()
time.sleep(3)
cluster.start_nodes([i for i in restarted if i not in late_sites])
threading.Timer(4, cluster.start_nodes, [late_sites]).start()
changes = [(elapsed_ms, output) for elapsed_ms, output in cluster.modbus.trace_output(observer, 10) if output]
assert changes[-1][1].is_valid, f'trace={changes}, expected a valid output at the end'
lowest_kw = min(output.kilowatts for _, output in changes)
print(f'valid_at_0_kw={cluster.count_valid(0)} trace={changes}')
report_result(lowest_kw < 80000, f'lowest_output_kw={lowest_kw} (expected 80000)')
