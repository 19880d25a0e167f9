#!/usr/bin/python3
"""Priority 1 has four feeders of nominal 8 MW, at a night load of 3.6 MW each. The order is 3 MW, which one of them
covers, and the rotation period is 10 s. No fault occurs.

Expected: the feeders take turns, so the first one closes again within 4 periods, and the shed load returns to at most two
feeders. --control lets the feeders carry 150% of their nominal load.
"""
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, ROTATION_PERIOD_S = 3000, 10
load_kw = 12_000 if IS_CONTROL else 3600
feeders = [Feeder(site, 8000, 1, load_kw) for site in range(4)] + [Feeder(site, 8000, 2, load_kw) for site in range(5)]
grid = Grid(5, 1, feeders, ['--rotation-period', f'{ROTATION_PERIOD_S}s'])
grid.start_cluster(awaits_survey=True)
grid.send_order(ORDER_KW)
wait_until(grid.list_open_feeders)
first_feeder = grid.list_open_feeders()[0]
grid.sample_off_kw(4 * ROTATION_PERIOD_S)
is_first_restored = len(first_feeder.position_changes) > 1
lowest_off_kw = min(grid.sample_off_kw(2 * ROTATION_PERIOD_S))
print(grid.format_state())
print(f'closing_count={sum(not is_open for feeder in feeders for _, is_open in feeder.position_changes)}')
report_result(not is_first_restored or lowest_off_kw > 2 * load_kw,
              f'expected is_first_restored=True and at most {2 * load_kw} kW off, '
              f'got is_first_restored={is_first_restored} and at least {lowest_off_kw} kW')
