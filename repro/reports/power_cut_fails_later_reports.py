#!/usr/bin/python3
"""All sites lose power 0.5 s after their breakers have opened, and restart. That event ends. A later event has no fault.

Expected: `record` for the later event alone exits with 0, because no entry of its range is missing.
--control cuts the power after 7 s, when the entries are synced.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

grid = Grid(5, 1, [Feeder(site, 2000) for site in range(5) for _ in range(3)])
cluster = grid.cluster
for i in cluster.ids:
    cluster.disks.mount_ext4(i)
grid.start_cluster()
grid.send_order(20_000)
wait_until(lambda: grid.sum_off_kw() >= 20_000)
time.sleep(7 if IS_CONTROL else 0.5)
cluster.cut_power(cluster.ids)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(20_000)
grid.send_release()
time.sleep(15)

first_slot = get_slot()
grid.send_order(10_000)
time.sleep(3)
grid.send_release()
time.sleep(3)
result = cluster.cli.run_command('record', '--config', cluster.config_path, '--from', first_slot, check=False)
report_result(result.exit_status, f'expected exit_status=0, got exit_status={result.exit_status}: {result.stderr}')
