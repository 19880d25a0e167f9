#!/usr/bin/python3
"""A site's controller is killed directly after its command to open, and restarts with its disk while the breaker still moves.
The feeder has a meter, but no position contacts. The gateway reports its load to the new process, and then 0 kW.

Expected (N810): the fleet view counts the open feeder as shed or stranded.
With --control, the feeder reports its position too.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE, TRAVEL_S = 5000, 6, 9
feeder = Feeder(SITE, 8000, 1, travel_s=TRAVEL_S, reports_position=IS_CONTROL)
grid = Grid(7, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(5)], ['--breaker-timeout', '10s'])
grid.start_cluster(awaits_survey=True)
grid.send_order(ORDER_KW)
wait_until(lambda: feeder.command == 'open', 20)
time.sleep(0.5)
grid.cluster.kill_nodes([SITE])
wait_until(lambda: grid.sum_off_kw() >= ORDER_KW)
grid.cluster.start_nodes([SITE])
grid.cluster.wait_for_output(ORDER_KW)
assert not feeder.is_open, 'the breaker has opened before the restart ended'
wait_until(lambda: feeder.is_open, 20)
time.sleep(5)
print(grid.format_state())
fleet = grid.get_fleet()
off_kw, counted_kw = grid.sum_off_kw(), fleet['shed_kw'] + fleet['stranded_kw']
report_result(counted_kw < off_kw, f'expected shed_kw plus stranded_kw of at least off_kw={off_kw}, got {counted_kw}')
