#!/usr/bin/python3
"""A gateway has a started primary and a stopped standby connection to one controller, both interrogated.

An order opens a feeder. The primary's LAN fails, the order is released, and the gateway starts the standby connection.
Expected: the gateway gets the current values, 0 kW and `close`.
--rise=1 exchanges the order and the release. --control sends a station interrogation after the switchover.
"""
import contextlib
import tempfile
import time

from harness import firewall
from harness.cluster import Cluster
from harness.iec104 import START_BYTE, STARTDT_ACT, STARTDT_CON, IEC104Master
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import ALL_PROTOCOLS

STOPDT_ACT, STOPDT_CON, INTERROGATION_TYPE, STATION_QUALIFIER = 0x13, 0x23, 100, 20
DOUBLE_POINT_SIZES_BY_TYPE, COMMAND_NAMES = {3: 4, 31: 11}, ('none', 'open', 'close')
OUTPUT_ADDRESS, VALID_ADDRESS, COMMAND_ADDRESS, SITE = 1000, 1100, 3000, 1
INITIAL_KW, INTERMEDIATE_KW = (7000, 0) if get_option('rise', 0) else (0, 7000)
# The redundant connections of one gateway share their process image.
process_image: dict[int, tuple[float, int]] = {}


class RedundantConnection(IEC104Master):
    def store_points(self, frame: bytes) -> None:
        self.points = process_image
        super().store_points(frame)
        if frame[6] in DOUBLE_POINT_SIZES_BY_TYPE:
            for offset in range(12, len(frame), DOUBLE_POINT_SIZES_BY_TYPE[frame[6]]):
                self.points[int.from_bytes(frame[offset:offset + 3], 'little')] = frame[offset + 3] & 3, frame[offset + 3] & 0xF0

    def receive_frames(self, duration_s: float) -> None:
        deadline = time.time() + duration_s
        while time.time() < deadline:
            with contextlib.suppress(TimeoutError):
                self.receive_frame(0.1)

    def send_control(self, activation: int, confirmation: int) -> None:
        self.socket.sendall(bytes([START_BYTE, 4, activation, 0, 0, 0]))
        while self.receive_frame()[2] != confirmation:
            pass

    def interrogate_station(self) -> None:
        assert self.send_command(INTERROGATION_TYPE, 0, bytes([STATION_QUALIFIER])), 'interrogation: expected a positive confirmation'
        self.receive_frames(0.5)


def set_output(kilowatts: int) -> None:
    cluster.cli.run_with_address(0, *(('order', kilowatts) if kilowatts else ('release',)))
    cluster.wait_for_output(kilowatts)


def get_gateway_state() -> tuple[int, str]:
    return round(process_image[OUTPUT_ADDRESS][0]), COMMAND_NAMES[int(process_image[COMMAND_ADDRESS][0])]


with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    table.write(f'site,feeder,nominal_kw,priority\ncontroller-{SITE},Quarry,8000,1\n')
    table.flush()
    cluster = Cluster(5, 1, ['--feeders', table.name], clients=ALL_PROTOCOLS)
firewall.create_table()
cluster.start_and_wait_for_output(0)
set_output(INITIAL_KW)
time.sleep(1)
standby = RedundantConnection(SITE)
standby.interrogate_station()
standby.send_control(STOPDT_ACT, STOPDT_CON)
primary = RedundantConnection(SITE)
primary.interrogate_station()
set_output(INTERMEDIATE_KW)
primary.receive_frames(1)
assert get_gateway_state()[0] == INTERMEDIATE_KW, f'state={get_gateway_state()}, expected {INTERMEDIATE_KW} kW'

primary_port = primary.socket.getsockname()[1]
firewall.add_rules(f'tcp sport {primary_port} drop', f'tcp dport {primary_port} drop')
set_output(INITIAL_KW)
standby.receive_frames(2)
primary.socket.close()
standby.send_control(STARTDT_ACT, STARTDT_CON)
if IS_CONTROL:
    standby.interrogate_station()
standby.receive_frames(8)
expected = cluster.http.get_output_kw(SITE), cluster.http.get_json(SITE, '/v1/feeders')['feeders'][0]['command']
report_result(get_gateway_state() != expected, f'8 s after the switchover: expected (output_kw, command)={expected} at the gateway, '
                                               f'got {get_gateway_state()} with valid={process_image[VALID_ADDRESS][0]}')
