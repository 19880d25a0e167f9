#!/usr/bin/python3
"""All directories are restored from file backups with `cp -a`, and the cluster continues. An order of 70,000 kW is confirmed
and applied. One second later, all sites lose power.
Expected: they start again, and the output is 70,000 kW. --control runs `sync` after the restore."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result, run_program
from harness.timing import poll_until

cluster = Cluster(5, 1)
for i in cluster.ids:
    cluster.disks.mount_ext4(i)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.disks.back_up_data(cluster.ids)
cluster.disks.restore_data(cluster.ids)
for i in cluster.ids if IS_CONTROL else []:
    run_program('sync', '-f', cluster.disks.get_mount_point(i))
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(0, 'order', 70000)
cluster.wait_for_output(70000)
time.sleep(1)
cluster.cut_power(cluster.ids)
cluster.start_nodes(cluster.ids)
has_recovered = poll_until(lambda: cluster.has_output(70000), 10)
with open(cluster.get_log_path(0)) as log:
    report_result(not has_recovered, f'expected 70000 kW, got exit_statuses={[process.poll() for process in cluster.processes.values()]}, '
                  f'and last in the log: {log.readlines()[-1].strip()}')
