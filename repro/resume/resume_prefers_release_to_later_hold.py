#!/usr/bin/python3
"""The output does not fall below a confirmed hold (docs/policy.md#holds), and `resume` continues from the newest output that a running controller holds.

While over max_excluded sites are down, an operator releases 200000 kW, and the relay writes that value again, which is confirmed. The cluster stops, the acceptors'
disks are replaced, and the operator runs `resume`. Expected: the output stays at 200000 kW. --control keeps the disks.
With --no-release, the output is 0 kW before the outage, and nobody releases.
"""
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.outages import disarm_cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result

cluster = Cluster(12, 1)
absent, site = [6, 9, 10], 7
cluster.start_and_wait_for_output(0)
has_release = '--no-release' not in sys.argv
cluster.modbus.write_confirmed_proposal(site, 200000 * has_release, timeout_s=20)
cluster.wait_for_output(200000 * has_release)
disarm_cluster(cluster, absent, site)
assert not has_release or cluster.http.send_request(site, 'POST', '/v1/release').status == 200
time.sleep(1)
cluster.modbus.write_confirmed_proposal(site, 200000, timeout_s=20)
time.sleep(3)
cluster.stop_nodes()
start_and_resume(cluster, site, keeps_disks=IS_CONTROL)
changes = cluster.modbus.trace_output(site, 10)
cluster.wait_for_output(ids=[site])
report_result(cluster.http.get_summary(site)['output_kw'] != 200000, f'committee={cluster.committee} (elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 200000 kW')
