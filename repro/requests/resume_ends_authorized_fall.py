#!/usr/bin/python3
"""An order lifts restore_only_on_release until the output reaches the demand (docs/policy.md#restoration). After `resume`, the order stays, and the step interval
starts again (docs/deployment.md#lost-disks).

300000 kW wait for a release, and an operator orders 100000 kW. After the first step the cluster stops, the acceptors' disks are replaced, and the operator runs `resume`.
A site proposes 0 kW again. The steps must go on to 100000 kW. --control keeps the disks.
"""
import signal, time
from harness import IS_CONTROL, Cluster, report_result, wait_until

cluster = Cluster(9, 1, ['--restore-only-on-release', '--restore-step-kw', '50000', '--restore-interval', '4s'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.put_proposal(6, 300000)[0] == 200
cluster.wait_for_output(300000)
assert cluster.put_proposal(6, 0)[0] == 200
time.sleep(2)
assert cluster.run_cli(8, 'order', 100000)[0] == 0
cluster.wait_for_output(250000)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
cluster.erase_disks([] if IS_CONTROL else cluster.committee)
cluster.start_nodes(cluster.ids)
if not IS_CONTROL:
    wait_until(lambda: 'gridpact resume' in cluster.get_json(8, '/v1/status').get('reason', ''))
    assert cluster.run_cli(8, 'resume')[0] == 0
wait_until(lambda: cluster.put_proposal(6, 0)[0] == 200)
time.sleep(22)
summary = cluster.get_summary(8)
report_result(summary['output_kw'] != 100000, f'{summary}, expected output_kw=100000')
