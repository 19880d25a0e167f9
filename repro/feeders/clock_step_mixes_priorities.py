#!/usr/bin/python3
"""All clocks step 100 ms ahead, which fences every site, and step back 12 s later. A relay asks for 30 MW meanwhile.
Priority 1 has 54 MW, and no feeder is skipped for a reason of its own.

Expected: once the cluster is armed again, only feeders of priority 1 open. --control omits the steps.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

PROPOSAL_KW, INITIAL_OFFSET_S, STEPPED_OFFSET_S = 30_000, 0.0001, 0.1
grid = Grid(9, 2, [Feeder(site, 2000, priority) for site in range(9) for priority in (1, 1, 1, 2, 2, 3, 3)])
cluster = grid.cluster
grid.start_cluster(clock_offset_s=INITIAL_OFFSET_S)
kilowatts_by_id = {0: 0}
cluster.modbus.start_cyclic_writes(kilowatts_by_id)
time.sleep(3)
for offset_s, duration_s in ((STEPPED_OFFSET_S, 12), (INITIAL_OFFSET_S, 0)):
    for i in [] if IS_CONTROL else cluster.ids:
        cluster.set_clock_offset(i, offset_s)
    kilowatts_by_id[0] = PROPOSAL_KW
    time.sleep(duration_s)
wait_until(lambda: grid.sum_off_kw() >= PROPOSAL_KW, 90)
time.sleep(5)
print(grid.format_state())
open_counts = [sum(feeder.priority == priority for feeder in grid.list_open_feeders()) for priority in (1, 2, 3)]
report_result(any(open_counts[1:]), f'expected open feeders only in priority 1, got open_counts={open_counts} in priorities 1 to 3')
