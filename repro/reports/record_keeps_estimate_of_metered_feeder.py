#!/usr/bin/python3
"""A controller restarts, and an order selects its feeder of nominally 8 MW before the gateway has connected again.
The gateway then reports 2 MW, reads the command, and opens the breaker. Expected (N871): the report has 2 MW times the off time.
With --control, the gateway connects before the order."""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

LOAD_KW, SITE = 2000, 1
feeder = Feeder(SITE, 8000, 1, LOAD_KW)
grid = Grid(5, 1, [feeder] + [Feeder(site, 8000, 2) for site in (2, 3, 4)])
grid.start_cluster()
grid.silent_sites = set() if IS_CONTROL else {SITE}
grid.cluster.stop_nodes([SITE])
grid.cluster.start_nodes([SITE])
grid.cluster.wait_for_output(0)
time.sleep(2)
first_slot = get_slot()
grid.send_order(1500)
wait_until(lambda: grid.cluster.http.get_json(SITE, '/v1/audit?feeders=true')['entries'])
grid.silent_sites = set()
wait_until(lambda: feeder.is_open)
time.sleep(3)
grid.send_release()
wait_until(lambda: not feeder.is_open)
time.sleep(1)
row = grid.read_feeder_report(first_slot)[feeder.name]
recorded_kw = round(row['shed_mwh'] * 3.6e6 / row['off_s'])
report_result(abs(recorded_kw - LOAD_KW) > 100, f'expected shed_mwh / off_s = {LOAD_KW} kW, got {recorded_kw} kW')
