#!/usr/bin/python3
"""A breaker fails to open, and its site is cut off. The order is released, and the operator deletes that feeder's row. The site returns.

Expected: the connected IEC 104 master's last value of that point is no longer `open`, as over Modbus. --control keeps the row.
"""
import time

from harness import firewall
from harness.grid import Feeder, Grid, format_feeder_table
from harness.iec104 import IEC104Master, receive_frames_until_closed
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import start_thread, wait_until

SITE, ORDER_KW, COMMAND_ADDRESS, DOUBLE_POINT_OFF = 6, 5000, 3001, 1
DOUBLE_POINT_SIZES_BY_TYPE = {3: 4, 31: 11}


class CommandMaster(IEC104Master):
    def store_points(self, frame: bytes) -> None:
        if frame[6] in DOUBLE_POINT_SIZES_BY_TYPE:
            for offset in range(12, len(frame), DOUBLE_POINT_SIZES_BY_TYPE[frame[6]]):
                self.points[int.from_bytes(frame[offset:offset + 3], 'little')] = frame[offset + 3] & 3, frame[offset + 3] & 0xF0


failed = Feeder(SITE, ORDER_KW, 1, can_open=False)
grid = Grid(7, 1, [Feeder(SITE, ORDER_KW, 3), failed] + [Feeder(site, ORDER_KW, 2) for site in range(3)], clients=ALL_PROTOCOLS)
cluster = grid.cluster
firewall.create_table()
grid.start_cluster()
master = CommandMaster(SITE)
start_thread(receive_frames_until_closed, master)
grid.send_order(ORDER_KW)
wait_until(lambda: grid.sum_off_kw() == ORDER_KW)
time.sleep(2)
assert master.points[COMMAND_ADDRESS][0] == DOUBLE_POINT_OFF
firewall.isolate_nodes([SITE])
time.sleep(2)
grid.send_release()
time.sleep(3)
if not IS_CONTROL:
    table = format_feeder_table([feeder for feeder in grid.feeders if feeder is not failed])
    cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('table.csv', table))
firewall.clear_rules()
cluster.wait_for_output(0)
time.sleep(8)
value, quality = master.points[COMMAND_ADDRESS]
report_result(value == DOUBLE_POINT_OFF, f'expected no command to open at 0 kW, got IEC 104 value={value} quality={quality:#x}, Modbus command={failed.command}')
