#!/usr/bin/python3
"""A running edge site behind NAT is removed while its feeder is open. A release follows.

Expected: the site learns of its removal, and closes the breaker. --control removes a core site.
"""
import re
import time

from harness.grid import Feeder
from harness.script import IS_CONTROL, report_result
from harness.spokes import SpokeGrid
from harness.timing import poll_until, wait_until

SIZE, CORE_COUNT, FEEDER_KW = 11, 8, 1000
grid = SpokeGrid(SIZE, CORE_COUNT, 2, 1, [Feeder(site, FEEDER_KW) for site in range(SIZE)])
grid.start_cluster()
time.sleep(2)
grid.run_command(0, 'order', SIZE * FEEDER_KW)
wait_until(lambda: grid.sum_off_kw() == SIZE * FEEDER_KW)
removed_id = CORE_COUNT - 1 if IS_CONTROL else SIZE - 1
with grid.enter_site(0):
    grid.cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*{{id: {removed_id},| *{removed_id};).*\n', '', text))
time.sleep(5)
grid.run_command(0, 'release')
is_closed = poll_until(lambda: grid.sum_off_kw() == 0, 20)
report_result(not is_closed, f'expected off_kw=0, got {grid.sum_off_kw()}: {grid.get_status(removed_id)["reason"]}')
