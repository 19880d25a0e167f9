#!/usr/bin/python3
"""During an order, an operator removes a running site that has shed a feeder, and later releases the order. As the warning
of `config apply` says, a crew then closes that breaker locally.

Expected: the breaker stays closed. --control releases the order before the removal.
"""
import re
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

feeder = Feeder(7, 8000, 1)
grid = Grid(8, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(7)], ['--breaker-timeout', '3s'])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(8000)
wait_until(lambda: feeder.is_open)
if IS_CONTROL:
    grid.send_release()
    wait_until(lambda: not feeder.is_open)
print(cluster.cli.apply_edit(0, lambda text: re.sub(r'(?m)^(.*\bid: 7,.*|  7;.*)\n', '', text)).text.splitlines()[-1])
time.sleep(2)
grid.send_release()
cluster.wait_for_output(0, range(7))
time.sleep(3)
with grid.lock:
    feeder.set_position(False)
time.sleep(3)
report_result(feeder.is_open, f'expected a closed breaker at 0 kW, got is_open={feeder.is_open} command={feeder.command}')
