#!/usr/bin/python3
"""The LAN of an IEC 104 gateway with the standard's timeouts fails for 8 s. An order selects its feeder, and is released.

An operator then inhibits the feeder, and the LAN returns 4 s after the confirmation.
Expected: the gateway gets no `open` after the inhibit. With --control, the LAN fails without an order.
"""
import contextlib
import tempfile
import time

from harness import firewall
from harness.cluster import Cluster
from harness.iec104 import IEC104Master
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

SITE, GATEWAY_HOST, TIME_TAGGED_DOUBLE_POINT_TYPE, COMMAND_NAMES = 1, '127.0.1.1', 31, ('none', 'open', 'close')

with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    table.write(f'site,feeder,nominal_kw,priority\ncontroller-{SITE},Quarry,8000,1\n')
    table.flush()
    cluster = Cluster(5, 1, ['--feeders', table.name], clients=ALL_PROTOCOLS)
firewall.create_table()
cluster.start_and_wait_for_output(0)
gateway = IEC104Master(SITE, GATEWAY_HOST)
firewall.add_rules(f'ip saddr {GATEWAY_HOST} drop', f'ip daddr {GATEWAY_HOST} drop')
if not IS_CONTROL:
    cluster.cli.run_with_address(0, 'order', 7000)
time.sleep(2)
cluster.cli.run_with_address(0, 'release')
cluster.wait_for_output(0)
cluster.cli.run_with_address(SITE, 'inhibit', 'on', '--feeder', 'Quarry')
inhibit_time_s = time.time()
time.sleep(4)
firewall.clear_rules()
commands = []
with contextlib.suppress(OSError):
    while True:
        frame = gateway.receive_frame(4)
        if frame[2] & 1 == 0 and frame[6] == TIME_TAGGED_DOUBLE_POINT_TYPE:
            commands.append((round(time.time() - inhibit_time_s, 1), COMMAND_NAMES[frame[15] & 3], f'quality={frame[15] & 0xF0}'))
report_result(any(command == 'open' for _, command, _ in commands), f'expected no open after the inhibit, got (delay_s, command)={commands}')
