#!/usr/bin/python3
"""A Modbus gateway writes position 0 while a breaker travels, and the meter of an open 5,000 kW feeder reads 10 kW. An order
of 10 MW is released and repeated while the breakers are closing.

Expected: 10 MW are off, and the totals have all load that is off. --control keeps the last position during the travel.
--lag-ms=0 removes the meter's lag after a closing, and --offset-kw sets the reading of an open feeder.
"""
import math
import struct
import time

from harness.grid import BREAKER_CLOSED, BREAKER_OPEN, BREAKER_UNKNOWN, Feeder, Grid
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import wait_until

ORDER_KW, OFFSET_KW, METER_LAG_S = 10000, get_option('offset-kw', 10), get_option('lag-ms', 1000) / 1000


class TravellingFeeder(Feeder):
    def encode_reading(self) -> bytes:
        is_travelling = self.operation_end_s != math.inf and not IS_CONTROL
        position = BREAKER_UNKNOWN if is_travelling else BREAKER_OPEN if self.is_open else BREAKER_CLOSED
        is_lagging = bool(self.position_changes) and time.time() < self.position_changes[-1][0] + METER_LAG_S
        return struct.pack('>iH', OFFSET_KW if self.is_open or is_lagging else self.load_kw, position)


feeders = [TravellingFeeder(site, 5000, 1 if site < 2 and point == 0 else 2, travel_s=0.7) for site in range(7) for point in range(2)]
grid = Grid(7, 1, feeders, ['--breaker-timeout', '3s'])
grid.start_cluster()
time.sleep(2)
grid.send_order(ORDER_KW)
wait_until(lambda: grid.sum_off_kw() == ORDER_KW)
time.sleep(3)
grid.send_release()
wait_until(lambda: any(feeder.operation_end_s != math.inf or len(feeder.position_changes) > 1 for feeder in feeders))
grid.send_order(ORDER_KW)
time.sleep(get_option('wait-s', 8))
report_result(grid.sum_off_kw() != ORDER_KW, f'expected {ORDER_KW} kW off, got {grid.format_state()}')
