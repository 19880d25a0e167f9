#!/usr/bin/python3
"""One pair of sites, a holder and a peer, cannot exchange datagrams. The holder asks for 60,000 kW below another site's 80,000 kW.
8 s later the holder and two others go down (t = 4), and the other site writes 0. No disk is lost.
Expected (P3, docs/guarantees.md#requests): the output stays at 60,000 kW or more. --control omits the link fault."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result

cluster = Cluster(19, 4, ['--zones', '4'])
holder, unreached_peer, dead_sites, observer = 0, 6, [0, 13, 18], 3
cluster.start_and_wait_for_output(0)
require_success(cluster.http.put_proposal(observer, 80000))
cluster.wait_for_output(80000)
time.sleep(3)
if not IS_CONTROL:
    firewall.drop_datagrams([holder], [unreached_peer])
    firewall.drop_datagrams([unreached_peer], [holder])
require_success(cluster.http.put_proposal(holder, 60000))
time.sleep(8)
cluster.kill_nodes(dead_sites)
time.sleep(3)
require_success(cluster.http.put_proposal(observer, 0))
changes = [(elapsed_ms, output) for elapsed_ms, output in cluster.modbus.trace_output(observer, 6) if output]
lowest_kw = min(output.kilowatts for _, output in changes)
print(f'valid_at_0_kw={cluster.count_valid(0)} trace={changes}')
report_result(lowest_kw < 60000, f'lowest_output_kw={lowest_kw} (expected at least 60000)')
