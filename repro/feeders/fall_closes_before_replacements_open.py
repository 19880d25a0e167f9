#!/usr/bin/python3
"""An order of 16 MW has opened two feeders. It rises to 48 MW, but the gateways of the further feeders are down. Within
the breaker timeout of 10 s, the order falls back to 16 MW.

Expected: at least 16 MW stay off, because the two confirmed feeders are the only ones that are known to cover the output.
--control lets all gateways work.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

LOW_KW, HIGH_KW = 16_000, 48_000
grid = Grid(9, 1, [Feeder(site, 8000) for site in range(9)], ['--breaker-timeout', '10s'])
grid.start_cluster()
grid.send_order(LOW_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == LOW_KW)
if not IS_CONTROL:
    grid.silent_sites = {feeder.site for feeder in grid.feeders if not feeder.is_open}
grid.send_order(HIGH_KW)
time.sleep(2)
print(f'before the fall: {grid.format_state()}')
grid.send_order(LOW_KW)
samples = grid.sample_off_kw(5)
print(f'after the fall: {grid.format_state()}')
report_result(min(samples) < LOW_KW, f'expected at least {LOW_KW} kW off throughout, got {min(samples)} kW')
