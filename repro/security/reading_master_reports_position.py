#!/usr/bin/python3
"""A site admits its gateway, which has the interface's source, and a display that may only read. Between two cycles of
the gateway, the display reports the closed breaker of the only feeder of priority 1 as open, over Modbus and IEC 104.

Expected: both reports are refused with a security event that names the setting, and an order opens that feeder.
--control omits the reports.
"""
import struct
import time

from harness.feeders import BREAKER_OPEN, FEEDER_BASE_ADDRESS
from harness.grid import Feeder, Grid
from harness.iec104 import IEC104Master
from harness.modbus import WRITE_REGISTERS, exchange_pdu
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import wait_until

SITE, GATEWAY, DISPLAY, PROTOCOLS = 4, '127.0.0.1', '127.0.0.2', ('modbus', 'iec104')
DOUBLE_COMMAND_TYPE, POSITION_ADDRESS = 46, 7000

feeder = Feeder(SITE, 8000, 1)
grid = Grid(5, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(4)], clients=ALL_PROTOCOLS)
cluster = grid.cluster
cluster.node_flags = [flag for name in PROTOCOLS for flag in (f'--{name}-allow={GATEWAY},{DISPLAY}', f'--{name}-source={name}={GATEWAY}')]
grid.start_cluster()
grid.sites_between_cycles.add(SITE)
time.sleep(0.5)

accepted, unlogged = [], []
if not IS_CONTROL:
    request = struct.pack('>BHHBiH', WRITE_REGISTERS, FEEDER_BASE_ADDRESS, 3, 6, 0, BREAKER_OPEN)
    results = (exchange_pdu(cluster.modbus.open_connection(SITE, DISPLAY), request)[0] == WRITE_REGISTERS,
               IEC104Master(SITE, DISPLAY).send_command(DOUBLE_COMMAND_TYPE, POSITION_ADDRESS, bytes([BREAKER_OPEN])))
    accepted = [name for name, is_accepted in zip(PROTOCOLS, results) if is_accepted]
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(1)
if not IS_CONTROL:
    events = ''.join(line for line in cluster.read_log(SITE).splitlines() if 'security_event=' in line)
    unlogged = [name for name in PROTOCOLS if f'--{name}-gateways' not in events]
opened = [opened.name for opened in grid.list_open_feeders()]
report_result(accepted or unlogged or opened != [feeder.name],
              f'accepted={accepted} unlogged={unlogged} opened={opened}, expected none, none and {feeder.name}')
