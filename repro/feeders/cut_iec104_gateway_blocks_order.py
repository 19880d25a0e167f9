#!/usr/bin/python3
"""One site has all of priority 1, 8 feeders of 20 MW, behind an IEC 104 gateway. That gateway loses its power or cable,
so its connection gets no FIN. 2 s later, 15 MW are ordered. Three working sites have priority 2.

Expected: the feeders whose commands never arrived are replaced, so the order is shed within 45 s.
With --control, the gateway closes its connection first.
"""
import time

from harness import firewall
from harness.grid import Feeder, Grid
from harness.iec104 import IEC104Master, receive_frames_until_closed
from harness.script import IS_CONTROL, report_result
from harness.settings import IEC104_PORT, ClientSettings
from harness.timing import poll_until, start_thread

FEEDER_KW, ORDER_KW, SITE = 20_000, 15_000, 1
grid = Grid(5, 1, [Feeder(SITE, FEEDER_KW, 1) for _ in range(8)] + [Feeder(site, FEEDER_KW, 2) for site in (2, 3, 4)],
            clients=ClientSettings(has_iec104=True))
grid.sites_without_modbus.add(SITE)
firewall.create_table()
grid.start_cluster()
gateway = IEC104Master(SITE)
gateway.send_command(100, 0, bytes([20]))
if IS_CONTROL:
    gateway.socket.close()
else:
    start_thread(receive_frames_until_closed, gateway)
time.sleep(1)
firewall.add_rules(*(f'tcp {field} {IEC104_PORT + SITE} drop' for field in ('sport', 'dport')))
time.sleep(2)
grid.send_order(ORDER_KW)
is_shed = poll_until(lambda: grid.sum_off_kw() >= ORDER_KW, 45)
report_result(not is_shed, f'expected at least {ORDER_KW} kW off, got {grid.format_state()}')
