#!/usr/bin/python3
"""Load "that is below an order that has outlasted its slot_count" keeps waiting for a release under a later policy (docs/policy.md#changes-of-the-configuration).

300000 kW wait for a release. An operator orders 200000 kW for 4 slots, and turns restore_only_on_release off during the steps. After another step the cluster stops,
the acceptors' disks are replaced, and the operator runs `resume`. A site proposes 0 kW again. The output falls below 200000 kW. --control keeps the disks.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1, ['--restore-only-on-release', '--restore-step-kw', '25000', '--restore-interval', '5s'])
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(6, 300000).status == 200
cluster.wait_for_output(300000)
assert cluster.http.put_proposal(6, 0).status == 200
time.sleep(2)
cluster.cli.run_with_address(8, 'order', 200000, '--slot-count', 4)
time.sleep(1.5)
cluster.cli.apply_edit(8, lambda text: text.replace('restore_only_on_release: true', 'restore_only_on_release: false'))
cluster.wait_for_output(cluster.modbus.read_output(8).kilowatts - 25000)
assert cluster.modbus.read_output(8).kilowatts > 200000
cluster.stop_nodes(cluster.ids)
start_and_resume(cluster, 8, keeps_disks=IS_CONTROL)
cluster.http.put_confirmed_proposal(6, 0)
time.sleep(24)
summary = cluster.http.get_summary(8)
report_result(summary['output_kw'] < 200000, f'{summary}, expected output_kw of at least 200000')
