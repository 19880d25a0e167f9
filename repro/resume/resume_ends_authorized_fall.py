#!/usr/bin/python3
"""An order lifts restore_only_on_release until the output reaches the demand (docs/policy.md#restoration). After `resume`, the order stays, and the step interval
starts again (docs/deployment.md#lost-disks).

300000 kW wait for a release, and an operator orders 100000 kW. After the first step the cluster stops, the acceptors' disks are replaced, and the operator runs `resume`.
A site proposes 0 kW again. The steps must go on to 100000 kW. --control keeps the disks.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1, ['--restore-only-on-release', '--restore-step-kw', '50000', '--restore-interval', '4s'])
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(6, 300000).status == 200
cluster.wait_for_output(300000)
assert cluster.http.put_proposal(6, 0).status == 200
time.sleep(2)
cluster.cli.run_with_address(8, 'order', 100000)
cluster.wait_for_output(250000)
cluster.stop_nodes(cluster.ids)
start_and_resume(cluster, 8, keeps_disks=IS_CONTROL)
cluster.http.put_confirmed_proposal(6, 0)
time.sleep(22)
summary = cluster.http.get_summary(8)
report_result(summary['output_kw'] != 100000, f'{summary}, expected output_kw=100000')
