"""An IEC 60870-5-104 master."""
import contextlib
import socket
import struct
import time

from harness.settings import IEC104_PORT
from harness.timing import wait_until

START_BYTE, SEQUENCE_MODULUS = 0x68, 32768
STARTDT_ACT, STARTDT_CON, TESTFR_ACT, TESTFR_CON = 0x07, 0x0B, 0x43, 0x83
ACTIVATION, ACTIVATION_TERMINATION, NEGATIVE_BIT = 6, 10, 0x40
REPORT_CAUSES = (3, 5, 20)  # Spontaneous, requested, and station interrogation.
SETPOINT_TYPE, TIME_TAGGED_SETPOINT_TYPE, FLOAT_TYPES = 50, 63, (13, 36)
OBJECT_SIZES_BY_TYPE = {1: 4, 30: 11, 13: 8, 36: 15}
PROPOSAL_ADDRESS = 2000
TCP_RTO_MAX_MS = 44


def encode_command(type_id: int, object_address: int, element: bytes) -> bytes:
    return struct.pack('<BBBBH', type_id, 1, ACTIVATION, 0, 1) + object_address.to_bytes(3, 'little') + element


def encode_setpoint(kilowatts: float, qualifier: int = 0) -> bytes:
    """Return the ASDU of a proposal without a time tag."""
    return encode_command(SETPOINT_TYPE, PROPOSAL_ADDRESS, struct.pack('<fB', kilowatts, qualifier))


class IEC104Master:
    """One connection to controller i, which acknowledges each I frame at once."""

    def __init__(self, i: int, source_host: str = '127.0.0.1') -> None:
        self.socket = socket.create_connection(('127.0.0.1', IEC104_PORT + i), 2, (source_host, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send_count, self.receive_count, self.buffer = 0, 0, b''
        # The last reported (value, quality) of each object address.
        self.points: dict[int, tuple[float, int]] = {}
        self.socket.sendall(bytes([START_BYTE, 4, STARTDT_ACT, 0, 0, 0]))
        while self.receive_frame()[2] != STARTDT_CON:
            pass

    def receive_frame(self, timeout_s: float = 2) -> bytes:
        self.socket.settimeout(timeout_s)
        while len(self.buffer) < 2 or len(self.buffer) < 2 + self.buffer[1]:
            data = self.socket.recv(4096)
            if not data:
                raise ConnectionError('the station closed the connection')
            self.buffer += data
        frame, self.buffer = self.buffer[:2 + self.buffer[1]], self.buffer[2 + self.buffer[1]:]
        if frame[2] == TESTFR_ACT:
            self.socket.sendall(bytes([START_BYTE, 4, TESTFR_CON, 0, 0, 0]))
        elif frame[2] & 1 == 0:
            actual, expected = int.from_bytes(frame[2:4], 'little') // 2, self.receive_count % SEQUENCE_MODULUS
            assert actual == expected, f'N(S)={actual}, expected {expected}'
            self.receive_count += 1
            self.socket.sendall(struct.pack('<BBHH', START_BYTE, 4, 1, self.receive_count % SEQUENCE_MODULUS * 2))
            self.store_points(frame)
        return frame

    def store_points(self, frame: bytes) -> None:
        type_id, cause = frame[6], frame[8]
        if type_id not in OBJECT_SIZES_BY_TYPE or cause not in REPORT_CAUSES:
            return
        for offset in range(12, len(frame), OBJECT_SIZES_BY_TYPE[type_id]):
            address, element = int.from_bytes(frame[offset:offset + 3], 'little'), frame[offset + 3:]
            if type_id in FLOAT_TYPES:
                self.points[address] = struct.unpack('<f', element[:4])[0], element[4]
            else:
                self.points[address] = element[0] & 1, element[0] & 0xF0

    def send_asdu(self, asdu: bytes) -> None:
        sequence_numbers = (count % SEQUENCE_MODULUS * 2 for count in (self.send_count, self.receive_count))
        self.socket.sendall(struct.pack('<BBHH', START_BYTE, 4 + len(asdu), *sequence_numbers) + asdu)
        self.send_count += 1

    def send_command(self, type_id: int, object_address: int, element: bytes) -> bool:
        """Return whether the activation confirmation is positive."""
        self.send_asdu(encode_command(type_id, object_address, element))
        while True:
            frame = self.receive_frame()
            if frame[2] & 1 == 0 and frame[6] == type_id and frame[8] & 0x3F != ACTIVATION_TERMINATION:
                return not frame[8] & NEGATIVE_BIT

    def send_setpoint(self, kilowatts: float, time_tag_s: float | None = None) -> bool:
        element = struct.pack('<fB', kilowatts, 0)
        if time_tag_s is None:
            return self.send_command(SETPOINT_TYPE, PROPOSAL_ADDRESS, element)
        utc, milliseconds = time.gmtime(time_tag_s), int(time_tag_s % 60 * 1000)
        tag = struct.pack('<H5B', milliseconds, utc.tm_min, utc.tm_hour, utc.tm_mday, utc.tm_mon, utc.tm_year % 100)
        return self.send_command(TIME_TAGGED_SETPOINT_TYPE, PROPOSAL_ADDRESS, element + tag)


def receive_frames_until_closed(master: IEC104Master) -> None:
    with contextlib.suppress(ConnectionError):
        while True:
            master.receive_frame(60)


def receive_frames_and_repeat_after_reset(master: IEC104Master, i: int, kilowatts: int) -> None:
    """Read from controller i until it closes. Only on Linux before 6.15, then repeat the proposal once."""
    source_host = master.socket.getsockname()[0]
    receive_frames_until_closed(master)
    if not can_limit_backoff():
        master = IEC104Master(i, source_host)
        master.send_setpoint(kilowatts)
        receive_frames_until_closed(master)


def can_limit_backoff() -> bool:
    with socket.socket() as unconnected, contextlib.suppress(OSError):
        return unconnected.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS) > 0
    return False


def send_confirmed_setpoint(i: int, kilowatts: int) -> None:
    """Repeat a proposal on one new connection until it is confirmed."""
    master = IEC104Master(i)
    with master.socket:
        wait_until(lambda: master.send_setpoint(kilowatts))
