#!/usr/bin/python3
"""The link from an IEC 104 gateway to its controller drops all packets for 15 s, and the other direction works. The gateway
gets an `open`, and follows it. The order is released within the breaker timeout. The gateway then connects again, and
reports the breaker, which fails to close, as open.

Expected: that feeder counts as stranded. With --control, the link works.
"""
import contextlib
import time

from harness import firewall
from harness.grid import Feeder, Grid
from harness.iec104 import IEC104Master
from harness.script import IS_CONTROL, report_result
from harness.settings import IEC104_PORT, ClientSettings
from harness.timing import poll_until

ORDER_KW, SITE, TIME_TAGGED_DOUBLE_POINT, DOUBLE_COMMAND, OFF = 8000, 1, 31, 46, 1
feeder = Feeder(SITE, ORDER_KW, 1)
grid = Grid(5, 1, [feeder] + [Feeder(site, ORDER_KW, 2) for site in (2, 3, 4)], ['--breaker-timeout', '3s'],
            clients=ClientSettings(has_iec104=True))
grid.sites_without_modbus.add(SITE)
firewall.create_table()
grid.start_cluster()
gateway = IEC104Master(SITE)
gateway.send_command(100, 0, bytes([20]))
with contextlib.suppress(TimeoutError):
    while True:
        gateway.receive_frame(0.5)
if not IS_CONTROL:
    firewall.add_rules(f'tcp dport {IEC104_PORT + SITE} drop')
grid.send_order(ORDER_KW)
while (frame := gateway.receive_frame(5))[6:7] != bytes([TIME_TAGGED_DOUBLE_POINT]) or frame[15] & 3 != OFF:
    pass
feeder.set_position(True, is_by_command=True)
grid.send_release()
time.sleep(15)
firewall.clear_rules()
gateway = IEC104Master(SITE)
gateway.send_command(100, 0, bytes([20]))
gateway.send_command(DOUBLE_COMMAND, 7000, bytes([OFF]))
time.sleep(3)
is_counted = poll_until(lambda: sum(map(grid.get_fleet().get, ('shed_kw', 'stranded_kw'))) == grid.sum_off_kw(), 8)
report_result(not is_counted, f'expected shed_kw + stranded_kw = off_kw, got {grid.format_state()}')
