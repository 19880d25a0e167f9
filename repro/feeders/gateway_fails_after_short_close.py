#!/usr/bin/python3
"""A relay's request dips from 24,000 kW to 0 kW and returns within the breaker timeout of 2 s. A site's gateway reads
`close`, starts its three breakers, and fails before it reports that they have closed.

Expected: other feeders replace them within 5 s. --control keeps the gateway running.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

REQUEST_KW, SITE = 24000, 4
feeders = [Feeder(site, 8000, 1 if site == SITE else 2, travel_s=0.3) for site in range(5) for _ in range(3)]
grid = Grid(5, 1, feeders, ['--breaker-timeout', '2s'])
grid.start_cluster()
grid.cluster.modbus.write_confirmed_proposal(0, REQUEST_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == REQUEST_KW)
grid.cluster.modbus.write_confirmed_proposal(0, 0)
wait_until(lambda: feeders[-1].command == 'close', 5, 0.01)
if not IS_CONTROL:
    grid.silent_sites.add(SITE)
grid.cluster.modbus.write_confirmed_proposal(0, REQUEST_KW)
time.sleep(0.5)
short_s = sum(kilowatts < REQUEST_KW for kilowatts in grid.sample_off_kw(20)) * 0.05
report_result(short_s > 5, f'expected a shortfall of at most 5 s, got {short_s:.1f} s')
