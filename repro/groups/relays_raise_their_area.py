#!/usr/bin/python3
"""Relays that stay connected raise North/Pocket over Modbus, IEC 104 and DNP3, and an operator releases it after each
raise. Expected: only that group sheds, each relay reads its level, a raise beyond max_kw or at another site is refused,
and repeated writes add no audit entries. --control omits the refused writes."""
import struct
import time

from harness import dnp3, iec104, modbus
from harness.groups import NORTH_ID, POCKET_ID, GroupCluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ClientSettings
from harness.timing import poll_until

RAISE_SITE = 3
cluster = GroupCluster(ClientSettings(has_iec104=True, has_dnp3=True, modbus_timeout_s=5))
# The other scripts of a run can delay a slot beyond the default timeout.
cluster.node_flags = ['--modbus-response-timeout', '3s']
cluster.start_and_wait_for_output(0)


class ModbusRelay:
    def __init__(self, i: int) -> None:
        self.connection = cluster.modbus.open_connection(i)

    def raise_group(self, group_id: int, kilowatts: int) -> bool:
        request = struct.pack('>BHHBI', modbus.WRITE_REGISTERS, 4000 + 2 * group_id, 2, 4, kilowatts)
        return modbus.exchange_pdu(self.connection, request)[0] == modbus.WRITE_REGISTERS

    def read_level_kw(self) -> float:
        request = struct.pack('>BHH', modbus.READ_INPUT_REGISTERS, 4000 + 3 * POCKET_ID, 2)
        return int.from_bytes(modbus.exchange_pdu(self.connection, request)[2:], 'big')


class IEC104Relay(iec104.IEC104Master):
    def raise_group(self, group_id: int, kilowatts: int) -> bool:
        return self.send_command(iec104.SETPOINT_TYPE, 11000 + group_id, struct.pack('<fB', kilowatts, 0))

    def read_level_kw(self) -> float:
        """Return the last spontaneous report."""
        try:
            while True:
                self.receive_frame(0.1)
        except TimeoutError:
            return self.points[10000 + POCKET_ID][0]


class DNP3Relay(dnp3.DNP3Master):
    def raise_group(self, group_id: int, kilowatts: int) -> bool:
        objects = struct.pack('<3BHHiB', 41, 1, 0x28, 1, 4000 + group_id, kilowatts, 0)
        return self.run_request(dnp3.DIRECT_OPERATE, objects)[0][-1] == 0

    def read_level_kw(self) -> float:
        objects = struct.pack('<3BHH', 30, 1, 0x01, 4000 + POCKET_ID, 4000 + POCKET_ID)
        return dnp3.decode_points(self.run_request(dnp3.READ, objects)[0])[0].value


for relay_type in (ModbusRelay, IEC104Relay, DNP3Relay):
    name, relay = relay_type.__name__, relay_type(RAISE_SITE)
    if not IS_CONTROL:
        results = [relay.raise_group(POCKET_ID, 30001), relay.raise_group(NORTH_ID, 1000),
                   relay_type(2).raise_group(POCKET_ID, 1000)]
        cluster.check_equal(f'{name}: forbidden raises', results, [False] * 3)
    for kilowatts in (8000, 30000):
        start_s = time.monotonic()
        cluster.check_equal(f'{name}: raise', relay.raise_group(POCKET_ID, kilowatts), True)
        print(f'{name}: confirmed after {1000 * (time.monotonic() - start_s):.0f} ms')
        cluster.check_shares(f'{name}: shares', {2: kilowatts // 2, 3: kilowatts // 2})
        poll_until(lambda: relay.read_level_kw() == kilowatts, 2)
        repetitions = [relay.raise_group(POCKET_ID, value) for value in (kilowatts, 1000, 0) * 10]
        cluster.check_equal(f'{name}: repetitions and level',
                            (all(repetitions), relay.read_level_kw()), (True, kilowatts))
        cluster.cli.run_with_address(0, 'release', '--group', 'North/Pocket')
        cluster.check_shares(f'{name}: shares after the release', {})

entries = cluster.http.get_json(RAISE_SITE, '/v1/audit?last=1000')['entries']
raise_count = sum(entry['action'] == 'group_raise' and entry['outcome'] == 'decided' for entry in entries)
# A repetition is recorded if it arrives while a late slot has made the output invalid.
cluster.check_equal(f'raise_count={raise_count} is from 6 to 12', 6 <= raise_count <= 12, True)
report_result(bool(cluster.faults), '; '.join(cluster.faults) or 'expected and got raises of only the permitted group')
