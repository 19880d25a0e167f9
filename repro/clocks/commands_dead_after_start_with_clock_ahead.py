#!/usr/bin/python3
"""A controller starts with its clock 1 h ahead (control: correct). The clock is corrected 2 s later.
Expected: once it is armed and valid, an order, a release and a block through it take effect."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.wall_clock import attach_wall_clock

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
site = 6
cluster.stop_nodes([site])
cluster.start_nodes([site])
clock = attach_wall_clock(cluster.processes[site], 0 if IS_CONTROL else 3600)
time.sleep(2)
clock.set_offset(0)
cluster.wait_for_output(0)
time.sleep(20)
status = cluster.http.get_status(site)
print(f"live={status['live']} armed={status['armed']} voting_problem={status['voting_problem']!r} host_problems={status.get('host', {}).get('problems')}")
exit_statuses = []
for arguments in (['order', 60000], ['release'], ['block', 3]):
    result = cluster.cli.run_with_address(site, *arguments, check=False)
    print(arguments, result.text)
    exit_statuses.append(result.exit_status)
report_result(any(exit_statuses), f'exit statuses of order, release and block: expected [0, 0, 0], got {exit_statuses}')
