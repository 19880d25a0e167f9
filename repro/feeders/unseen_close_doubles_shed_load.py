#!/usr/bin/python3
"""A relay's request dips from 40,000 kW to 0 kW for one slot, between two polls of the gateways. They poll every second,
with --breaker-timeout 2s, and report each change at once and everything every 10 s. Each breaker completes its closing.

Expected: the same feeders open again within 5 s, and no other one opens. --control omits the dip.
"""
import time

import harness.grid
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

REQUEST_KW, RELAY_SITE = 40000, 4
harness.grid.READING_INTERVAL_S = 10
grid = Grid(5, 1, [Feeder(site, 8000, priority) for site in range(5) for priority in (1, 2, 3)], ['--breaker-timeout', '2s'])
cluster = grid.cluster
grid.start_cluster()
cluster.modbus.write_confirmed_proposal(RELAY_SITE, REQUEST_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == REQUEST_KW)
time.sleep(1)
# A gateway waits for this lock after each poll, so the block is one poll period.
with grid.lock:
    start_s = time.time()
    time.sleep(0.05)
    if not IS_CONTROL:
        cluster.modbus.write_confirmed_proposal(RELAY_SITE, 0)
        cluster.wait_for_output(0)
        cluster.modbus.write_confirmed_proposal(RELAY_SITE, REQUEST_KW)
        cluster.wait_for_output(REQUEST_KW)
    print(f'poll_period_s={time.time() - start_s:.2f}')
samples_kw = grid.sample_off_kw(35)
short_s = sum(kilowatts < REQUEST_KW for kilowatts in samples_kw) * 0.05
excess_s = sum(kilowatts > REQUEST_KW for kilowatts in samples_kw) * 0.05
report_result(max(samples_kw) > REQUEST_KW or short_s > 5,
              f'expected {REQUEST_KW} kW off, got up to {max(samples_kw)} kW for {excess_s:.0f} s, and less for {short_s:.1f} s; {grid.format_state()}')
