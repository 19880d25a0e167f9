#!/usr/bin/python3
"""40 of 140 MW are shed. All clocks step 1 h ahead together, which disarms every site for 90 s. Meanwhile a request rises to 60 MW.

Expected: once the sites are armed, at most 80 MW are off, and no feeder of priority 2 opens. --control omits the step.
With --rotation there is no rise. Expected then: the feeders take turns again within 30 s of the arming.
"""
import sys
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

INITIAL_OFFSET_S, has_rotation = 0.001, '--rotation' in sys.argv
grid = Grid(7, 1, [Feeder(site, 5000, 1 + point // 3) for site in range(7) for point in range(4)], ['--rotation-period', '40s'] if has_rotation else [])
cluster = grid.cluster
grid.start_cluster(clock_offset_s=INITIAL_OFFSET_S)
cluster.http.put_confirmed_proposal(6, 40000)
time.sleep(5)
for i in [] if IS_CONTROL else cluster.ids:
    cluster.set_clock_offset(i, INITIAL_OFFSET_S + 3600)
time.sleep(20)
if not has_rotation:
    cluster.http.put_confirmed_proposal(6, 60000)
wait_until(lambda: cluster.http.get_status(0)['armed'], 100)
armed_s = time.time()
samples_kw = grid.sample_off_kw(30 if has_rotation else 12)
changes = sorted((round(at_s - armed_s, 1), feeder.name, is_open) for feeder in grid.feeders for at_s, is_open in feeder.position_changes if at_s > armed_s - 2)
print(f'(seconds after the arming, feeder, is_open): {changes}')
if has_rotation:
    report_result(not changes, f'expected rotation, got {len(changes)} operations in 30 s: {grid.format_state()}')
opened = [feeder.name for feeder in grid.feeders if feeder.priority == 2 and feeder.opening_count]
report_result(max(samples_kw) > 80000 or opened, f'expected at most 80000 kW off, got {max(samples_kw)} kW; opened in priority 2: {opened}')
