#!/usr/bin/python3
"""The LAN of a DNP3 gateway fails. An order selects its feeder, which is then inhibited, and the LAN returns.
Expected: TCP does not deliver the unsolicited `open` after the inhibit. With --control, the LAN fails without an order."""
import contextlib
import dataclasses
import tempfile
import time

from harness import firewall
from harness.cluster import Cluster
from harness.dnp3 import DNP3Master, Point, decode_points
from harness.script import IS_CONTROL, report_result
from harness.settings import MODBUS_OUTPUTS

SITE, GATEWAY_HOST, OPEN_EVENT = 1, '127.0.1.1', Point(2, 1000, 1)

with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    table.write(f'site,feeder,nominal_kw,priority\ncontroller-{SITE},Quarry,8000,1\n')
    table.flush()
    cluster = Cluster(5, 1, ['--feeders', table.name], clients=dataclasses.replace(MODBUS_OUTPUTS, has_dnp3=True))
firewall.create_table()
cluster.start_and_wait_for_output(0)
gateway = DNP3Master(SITE, GATEWAY_HOST, timeout_s=4)
gateway.enable_unsolicited()
firewall.add_rules(f'ip saddr {GATEWAY_HOST} drop', f'ip daddr {GATEWAY_HOST} drop')
if not IS_CONTROL:
    cluster.cli.run_with_address(0, 'order', 7000)
cluster.cli.run_with_address(SITE, 'inhibit', 'on', '--feeder', 'Quarry')
time.sleep(1)
firewall.clear_rules()
events = []
with contextlib.suppress(OSError):
    while True:
        events += decode_points(gateway.receive_fragment())
report_result(OPEN_EVENT in events, f'expected no open after the inhibit, got events={events}')
