#!/usr/bin/python3
"""An IEC 104 gateway serves 250 feeders of 200 kW, whose breakers take 0.1 s. It reports each position at once, with
k=12 and w=8. Five other masters are connected to that site, and send no command. The order is 50 MW.

Expected: the reports arrive within the breaker timeout of 1 s, so at most 54 MW are off. --control omits the other masters.
"""
import select
import socket
import struct
import time

from harness import iec104
from harness.grid import BREAKER_CLOSED, BREAKER_OPEN, COMMAND_NAMES, Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, IEC104_PORT
from harness.timing import start_thread

ORDER_KW, MAX_OFF_KW, SEND_WINDOW, RECEIVE_WINDOW = 50_000, 54_000, 12, 8
DOUBLE_POINT_TYPE, DOUBLE_POINT_SIZE_BYTES, DOUBLE_COMMAND_TYPE = 31, 11, 46
COMMAND_BASE_ADDRESS, POSITION_BASE_ADDRESS = 3000, 7000
feeders = [Feeder(0, 200, 1) for _ in range(250)]


def store_commands(frame: bytes) -> None:
    if frame[6] == DOUBLE_POINT_TYPE:
        for offset in range(12, len(frame), DOUBLE_POINT_SIZE_BYTES):
            point = int.from_bytes(frame[offset:offset + 3], 'little') - COMMAND_BASE_ADDRESS
            feeders[point].command = COMMAND_NAMES[frame[offset + 3] & 3]


def run_iec104_gateway() -> None:
    """The feeders have no meters. The sequence numbers stay below their modulus."""
    connection = socket.create_connection(('127.0.0.1', IEC104_PORT))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(bytes([iec104.START_BYTE, 4, iec104.STARTDT_ACT, 0, 0, 0]))
    send_count, delivered_count, receive_count, acknowledged_count = 0, 0, 0, 0
    buffer = b''
    reported_positions: dict[Feeder, bool] = {}
    while True:
        if select.select([connection], [], [], 0.005)[0]:
            buffer += connection.recv(65536)
        while len(buffer) >= 2 and len(buffer) >= 2 + buffer[1]:
            frame, buffer = buffer[:2 + buffer[1]], buffer[2 + buffer[1]:]
            if frame[2] & 3 != 3:
                delivered_count = int.from_bytes(frame[4:6], 'little') // 2
            if frame[2] & 1 == 0:
                receive_count += 1
                store_commands(frame)
        for feeder in feeders:
            feeder.operate_breaker()
            if reported_positions.get(feeder) != feeder.is_open and send_count - delivered_count < SEND_WINDOW:
                position = BREAKER_OPEN if feeder.is_open else BREAKER_CLOSED
                asdu = iec104.encode_command(DOUBLE_COMMAND_TYPE, POSITION_BASE_ADDRESS + feeder.point, bytes([position]))
                connection.sendall(struct.pack('<BBHH', iec104.START_BYTE, 4 + len(asdu), 2 * send_count, 2 * receive_count) + asdu)
                reported_positions[feeder], send_count, acknowledged_count = feeder.is_open, send_count + 1, receive_count
        if receive_count - acknowledged_count >= RECEIVE_WINDOW:
            connection.sendall(struct.pack('<BBHH', iec104.START_BYTE, 4, 1, 2 * receive_count))
            acknowledged_count = receive_count


grid = Grid(5, 1, feeders + [Feeder(site, 2000, 2) for site in range(1, 5) for _ in range(10)], clients=ALL_PROTOCOLS)
grid.sites_without_modbus.add(0)
grid.start_cluster()
start_thread(run_iec104_gateway)
for _ in range(0 if IS_CONTROL else 5):
    start_thread(iec104.receive_frames_until_closed, iec104.IEC104Master(0))
time.sleep(5)
grid.send_order(ORDER_KW)
off_kw = grid.sample_off_kw(8)[-1]
assert all(feeder.is_open for feeder in feeders), 'the IEC 104 gateway has not opened all of its breakers'
report_result(off_kw > MAX_OFF_KW, f'expected {ORDER_KW} to {MAX_OFF_KW} kW off, got {off_kw} kW')
