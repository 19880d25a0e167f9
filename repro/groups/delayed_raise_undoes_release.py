#!/usr/bin/python3
# Expected failure: GR1
"""A relay's LAN fails just before it repeats a raise. An operator releases the group, and TCP then retransmits it.

Expected: the group stays released. In the control, the LAN does not fail.
"""
import struct
import time

from harness import firewall, modbus
from harness.groups import POCKET_ID, GroupCluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ClientSettings
from harness.timing import wait_until

RELAY_HOST, RAISE_SITE, RAISE_KW = '127.0.0.9', 3, 8000
RAISE_PDU = struct.pack('>BHHBI', modbus.WRITE_REGISTERS, 4000 + 2 * POCKET_ID, 2, 4, RAISE_KW)

cluster = GroupCluster(ClientSettings(modbus_timeout_s=10))
cluster.start_and_wait_for_output(0)
connection = cluster.modbus.open_connection(RAISE_SITE, RELAY_HOST)
wait_until(lambda: modbus.exchange_pdu(connection, RAISE_PDU)[0] == modbus.WRITE_REGISTERS)
wait_until(lambda: sum(cluster.read_shares_kw().values()) == RAISE_KW)

if not IS_CONTROL:
    firewall.add_rules(f'ip saddr {RELAY_HOST} drop')
connection.sendall(struct.pack('>HHHB', 1, 0, len(RAISE_PDU) + 1, 1) + RAISE_PDU)
time.sleep(0.5)
cluster.cli.run_with_address(0, 'release', '--group', 'North/Pocket')
wait_until(lambda: not cluster.read_shares_kw())
firewall.clear_rules()
connection.recv(256)
time.sleep(2)
shares_kw = cluster.read_shares_kw()
report_result(bool(shares_kw), f'expected no shares after the release, got {shares_kw}')
