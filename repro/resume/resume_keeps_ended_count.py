#!/usr/bin/python3
"""confirmation_count is raised from 1 to 2 while one site sheds 60,000 kW. That event ends. Later, two sites shed 50,000 kW. After a clean stop, the acceptors have empty disks,
and the operator runs `resume`. One of the two relays returns to 0 kW; the other is stuck.
Expected (P12, N40): the output falls to 0 kW after `release --absent`.

Usage: BINARY [--control]. In the control, the first event ends before the change."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result


def write_proposals(ids, kilowatts):
    for i in ids:
        cluster.modbus.write_confirmed_proposal(i, kilowatts)
    cluster.wait_for_output(kilowatts)


cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
write_proposals([5], 60000)
if IS_CONTROL:
    write_proposals([5], 0)
edited_path = cluster.write_file('edited.yaml', cluster.cli.run_with_id(0, 'config', 'show').stdout.replace('confirmation_count: 1', 'confirmation_count: 2'))
cluster.cli.run_with_id(0, 'config', 'apply', edited_path)
cluster.http.wait_for_stage(8, 'stable')
write_proposals([5, 6], 0)
write_proposals([6, 7], 50000)
cluster.stop_nodes()
start_and_resume(cluster, 8)
cluster.wait_for_output(50000)
cluster.modbus.start_cyclic_writes({5: 0, 6: 0, 7: 50000})
cluster.modbus.write_confirmed_proposal(7, 50000)
cluster.cli.run_with_id(8, 'release', '--absent')
time.sleep(4)
report_result(cluster.http.get_output_kw(8) != 0, cluster.http.format_status(8) + ' (expected output_kw=0)')
