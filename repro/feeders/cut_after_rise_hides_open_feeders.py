#!/usr/bin/python3
"""A site loses its link in the slot of a rise to 8 MW, after it has acknowledged that slot. It applies the slot, and opens
its feeder. No certificate has that opening. The operator then releases.

Expected: the feeder, which stays open, is in stranded_kw, or its site is in unknown_share_count.
--control cuts the link 2 s after the rise.
"""
import time

from harness import firewall
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread, wait_until

ORDER_KW, CUT_SITE = 8000, 6
feeder = Feeder(CUT_SITE, ORDER_KW, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, ORDER_KW, 2) for site in range(5)])
grid.start_cluster()
time.sleep(3)
start_thread(grid.send_order, ORDER_KW)
grid.wait_for_decided_output(ORDER_KW, CUT_SITE)
if IS_CONTROL:
    time.sleep(2)
firewall.isolate_nodes([CUT_SITE])
wait_until(lambda: feeder.is_open, 3)
time.sleep(5)
print(f'during the event: {grid.format_state()}')
grid.send_release()
time.sleep(8)
print(f'after the release: {grid.format_state()}')
print(grid.cluster.cli.run_with_address(0, 'fleet', '--feeders', '--sites', 'absent').text)
fleet, off_kw = grid.get_fleet(), grid.sum_off_kw()
report_result(fleet['stranded_kw'] < off_kw and not fleet['unknown_share_count'],
              f'expected stranded_kw={off_kw} or an unknown site, '
              f'got stranded_kw={fleet["stranded_kw"]} unknown_share_count={fleet["unknown_share_count"]}')
