#!/usr/bin/python3
"""With confirmation_count 2, the cluster loses six disks at 0 kW, and the operator runs `resume`. Every site then requests 50,000 kW and 0 kW.
Expected: the output falls to 0 kW. --control has a confirmation_count of 1."""
import time

from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL
from harness.timing import run_in_parallel, wait_until

cluster = start_policy_cluster(9, 2, f'confirmation_count: {1 if IS_CONTROL else 2}')


def write_all_sites(kilowatts):
    run_in_parallel(lambda i: cluster.modbus.write_confirmed_proposal(i, kilowatts, timeout_s=20), cluster.ids)
    time.sleep(3)


write_all_sites(0)
cluster.kill_nodes(cluster.ids)
cluster.disks.erase_data(cluster.ids[:6])
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.cli.run_with_address(0, 'resume', check=False).exit_status == 0)
cluster.wait_for_output(0)
for kilowatts in 0, 50000, 0:
    write_all_sites(kilowatts)
report_output(cluster, 0, 0)
