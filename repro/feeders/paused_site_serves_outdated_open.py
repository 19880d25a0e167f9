#!/usr/bin/python3
"""A site is paused for 7 s after its command to open, and before its gateway's next poll. Others replace it, and the order is released.
Expected (G6): the gateway reads no `open` after the pause, so its breaker stays closed. --control omits the order."""
import signal
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, SITE = 8000, 6
feeder = Feeder(SITE, ORDER_KW, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, ORDER_KW, 2) for site in range(5)], ['--breaker-timeout', '10s'])
grid.start_cluster()
time.sleep(2)
grid.silent_sites.add(SITE)
time.sleep(0.2)
if not IS_CONTROL:
    grid.send_order(ORDER_KW)
    grid.cluster.wait_for_output(ORDER_KW)
grid.cluster.signal_nodes([SITE], signal.SIGSTOP)
grid.silent_sites.clear()
time.sleep(4)
wait_until(lambda: IS_CONTROL or grid.sum_off_kw() == ORDER_KW)
grid.send_release()
time.sleep(3)
grid.cluster.signal_nodes([SITE], signal.SIGCONT)
time.sleep(5)
report_result(feeder.opening_count > 0, f'expected opening_count=0, got {feeder.opening_count}; {grid.format_state()}')
