#!/usr/bin/python3
"""The site of a shed feeder returns with an empty disk, so that feeder is stranded, and another one opens. The site then
restarts once more, with its new disk.

Expected: the open feeder is still part of shed_kw or stranded_kw. --control omits the second restart.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

feeder = Feeder(6, 8000, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(5)])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(7000)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 8000)
time.sleep(2)
cluster.kill_nodes([feeder.site])
cluster.disks.erase_data([feeder.site])
time.sleep(2)
cluster.start_nodes([feeder.site])
cluster.wait_for_output(7000)
time.sleep(6)
print(f'after the first start: {grid.format_state()}')
if not IS_CONTROL:
    cluster.stop_nodes([feeder.site])
    cluster.start_nodes([feeder.site])
    cluster.wait_for_output(7000)
time.sleep(8)
print(f'at the end: {grid.format_state()}')
fleet, off_kw = grid.get_fleet(), grid.sum_off_kw()
reported_kw = fleet['shed_kw'] + fleet['stranded_kw']
report_result(reported_kw < off_kw, f'expected shed_kw plus stranded_kw of {off_kw}, got {reported_kw}')
