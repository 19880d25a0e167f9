#!/usr/bin/python3
"""A controller starts with its clock 1 h ahead (control: correct). The clock is corrected 2 s later.
Expected: once it is armed and valid, an order, a release and a block through it take effect."""
from harness import *
from wall_clock import WallClock

cluster = Cluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
site = 6
cluster.kill_nodes([site], signal.SIGTERM)
cluster.start_nodes([site])
clock = WallClock(cluster.processes[site], 0 if IS_CONTROL else 3600)
time.sleep(2)
clock.set_offset(0)
cluster.wait_for_output(0)
time.sleep(20)
status = cluster.get_json(site, '/v1/status')
print(f"live={status['live']} armed={status['armed']} voting_problem={status['voting_problem']!r} host_problems={status.get('host', {}).get('problems')}")
exit_statuses = []
for arguments in (['order', 60000], ['release'], ['block', 3]):
    exit_status, text = cluster.run_cli(site, *arguments)
    print(arguments, text)
    exit_statuses.append(exit_status)
report_result(any(exit_statuses), f'exit statuses of order, release and block: expected [0, 0, 0], got {exit_statuses}')
