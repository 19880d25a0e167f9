#!/usr/bin/python3
"""All meters are scaled wrongly, and report 10 times the true load, which is the nominal one.

Expected: the fleet view and the metrics raise load_implausible, the documented alarm for meters above 150% of nominal.
--control scales the meters to a tenth instead.
"""
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result

grid = Grid(5, 1, [Feeder(site, 2000, meter_scale=0.1 if IS_CONTROL else 10) for site in range(5) for _ in range(6)])
grid.start_cluster(awaits_survey=True)
grid.wait_for_survey()
is_implausible = grid.get_fleet()['feeders']['load_implausible']
metric = grid.cluster.http.get_metric(0, 'gridpact_feeders_load_implausible')
grid.send_order(30_000)
grid.sample_off_kw(4)
print(grid.format_state())
report_result(not is_implausible or not metric, f'expected the alarm, got load_implausible={is_implausible} metric={metric}')
