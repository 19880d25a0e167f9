#!/usr/bin/python3
"""Load "that is below an order that has outlasted its slot_count" keeps waiting for a release under a later policy (docs/policy.md#changes-of-the-configuration).

300000 kW wait for a release. An operator orders 200000 kW for 4 slots, and turns restore_only_on_release off during the steps. After another step the cluster stops,
the acceptors' disks are replaced, and the operator runs `resume`. A site proposes 0 kW again. The output falls below 200000 kW. --control keeps the disks.
"""
import signal, time
from harness import IS_CONTROL, Cluster, report_result, wait_until

cluster = Cluster(9, 1, ['--restore-only-on-release', '--restore-step-kw', '25000', '--restore-interval', '5s'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.put_proposal(6, 300000)[0] == 200
cluster.wait_for_output(300000)
assert cluster.put_proposal(6, 0)[0] == 200
time.sleep(2)
assert cluster.run_cli(8, 'order', 200000, '--slot-count', 4)[0] == 0
time.sleep(1.5)
status, text = cluster.apply_configuration(8, lambda text: text.replace('restore_only_on_release: true', 'restore_only_on_release: false'))
assert status == 0, text
cluster.wait_for_output(cluster.read_output(8)[0] - 25000)
assert cluster.read_output(8)[0] > 200000
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
cluster.erase_disks([] if IS_CONTROL else cluster.committee)
cluster.start_nodes(cluster.ids)
if not IS_CONTROL:
    wait_until(lambda: 'gridpact resume' in cluster.get_json(8, '/v1/status').get('reason', ''))
    assert cluster.run_cli(8, 'resume')[0] == 0
wait_until(lambda: cluster.put_proposal(6, 0)[0] == 200)
time.sleep(24)
summary = cluster.get_summary(8)
report_result(summary['output_kw'] < 200000, f'{summary}, expected output_kw of at least 200000')
