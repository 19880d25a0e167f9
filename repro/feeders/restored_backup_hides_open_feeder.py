#!/usr/bin/python3
"""The site of a shed feeder, which is no acceptor, crashes, and returns with a file backup from before the event.
Its gateway reports the breaker as open, and another feeder replaces it.

Expected: the open feeder is part of shed_kw or stranded_kw. --control returns with an empty disk.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

feeder = Feeder(6, 8000, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(5)])
cluster = grid.cluster
assert feeder.site not in cluster.committee, f'committee={cluster.committee}, expected one without site={feeder.site}'
grid.start_cluster()
cluster.stop_nodes([feeder.site])
cluster.disks.back_up_data([feeder.site])
cluster.start_nodes([feeder.site])
cluster.wait_for_output(0)
time.sleep(4)
grid.send_order(7000)
wait_until(lambda: feeder.is_open)
time.sleep(2)
cluster.kill_nodes([feeder.site])
(cluster.disks.erase_data if IS_CONTROL else cluster.disks.restore_data)([feeder.site])
time.sleep(2)
cluster.start_nodes([feeder.site])
cluster.wait_for_output(7000)
time.sleep(10)
print(grid.format_state())
fleet, off_kw = grid.get_fleet(), grid.sum_off_kw()
reported_kw = fleet['shed_kw'] + fleet['stranded_kw']
report_result(reported_kw < off_kw, f'expected shed_kw plus stranded_kw of {off_kw}, got {reported_kw}')
