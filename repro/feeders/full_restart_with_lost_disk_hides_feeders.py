#!/usr/bin/python3
"""One site sheds the whole order of 16 MW. All controllers stop, and start together. That site has an empty disk.

Expected: other feeders shed the 16 MW once more, its own are stranded, and all close after the release.
With --control, that site starts 5 s after the others.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

ORDER_KW, SITE = 16_000, 6
grid = Grid(7, 1, [Feeder(SITE, 8000, 1) for _ in range(2)] + [Feeder(site, 8000, 2) for site in range(5)], ['--breaker-timeout', '3s'])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
time.sleep(2)
cluster.stop_nodes()
cluster.disks.erase_data([SITE])
cluster.start_nodes(cluster.list_others([SITE]))
time.sleep(5 if IS_CONTROL else 0)
cluster.start_nodes([SITE])
cluster.wait_for_output(ORDER_KW)
time.sleep(20)
fleet, off_kw = grid.get_fleet(), grid.sum_off_kw()
is_covered = fleet['shed_kw'] == ORDER_KW and fleet['shed_kw'] + fleet['stranded_kw'] == off_kw <= 2 * ORDER_KW
grid.send_release()
is_restored = poll_until(lambda: grid.sum_off_kw() == 0, 15)
report_result(not (is_covered and is_restored), f'expected {ORDER_KW} kW shed, the rest stranded, and closings after the release, '
              f'got off_kw={off_kw} shed_kw={fleet["shed_kw"]} stranded_kw={fleet["stranded_kw"]}, and then {grid.format_state()}')
