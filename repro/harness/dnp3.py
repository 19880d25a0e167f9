"""A minimal DNP3 master, for scripts that control each frame. dnp3_peers has an independent one."""
import socket
import struct
from typing import NamedTuple

from harness.settings import DNP3_PORT

MASTER_ADDRESS, OUTSTATION_ADDRESS = 1, 10
USER_DATA, REQUEST_LINK_STATUS, LINK_STATUS = 0x44, 0x49, 0x0B
FROM_MASTER, SEGMENT_FIN, FIR_AND_FIN, FIN, CON, UNS = 0x80, 0x80, 0xC0, 0x40, 0x20, 0x10
CONFIRM, READ, WRITE, DIRECT_OPERATE, ENABLE_UNSOLICITED = 0, 1, 2, 5, 20
EVENT_CLASSES, CLASS_0 = bytes.fromhex('3c0206 3c0306 3c0406'), bytes.fromhex('3c0106')
# The flags, the value unless it is a bit, and the time of each default variation.
OBJECT_FORMATS = {(1, 2): '<B', (2, 2): '<B6x', (10, 2): '<B', (30, 1): '<Bi', (32, 1): '<Bi'}


class Point(NamedTuple):
    group: int
    point_index: int
    value: int


def append_checksum(data: bytes) -> bytes:
    checksum = 0
    for value in data:
        checksum ^= value
        for _ in range(8):
            checksum = checksum >> 1 ^ 0xA6BC * (checksum & 1)
    return data + struct.pack('<H', checksum ^ 0xFFFF)


def encode_frame(control: int, data: bytes = b'') -> bytes:
    header = struct.pack('<2sBBHH', b'\x05\x64', 5 + len(data), FROM_MASTER | control, OUTSTATION_ADDRESS, MASTER_ADDRESS)
    return b''.join(map(append_checksum, [header, *(data[offset:offset + 16] for offset in range(0, len(data), 16))]))


def encode_proposal(kilowatts: int) -> bytes:
    return struct.pack('<3BHHiB', 41, 1, 0x28, 1, 0, kilowatts, 0)


def decode_points(fragment: bytes) -> list[Point]:
    """Return the objects of a response that has only those of OBJECT_FORMATS."""
    points, offset = [], 4
    while offset < len(fragment):
        group, variation, qualifier, number = struct.unpack_from('<3BH', fragment, offset)
        has_indexes = qualifier == 0x28
        indexes = range(number) if has_indexes else range(number, struct.unpack_from('<H', fragment, offset + 5)[0] + 1)
        offset += 5 if has_indexes else 7
        for index in indexes:
            if has_indexes:
                index, offset = struct.unpack_from('<H', fragment, offset)[0], offset + 2
            flags, *values = struct.unpack_from(OBJECT_FORMATS[group, variation], fragment, offset)
            points.append(Point(group, index, values[0] if values else flags >> 7))
            offset += struct.calcsize(OBJECT_FORMATS[group, variation])
    return points


class DNP3Master:
    """One connection to controller i, which confirms each fragment and answers each link request at once."""

    def __init__(self, i: int, source_host: str = '127.0.0.1', timeout_s: float = 10) -> None:
        self.socket = socket.create_connection(('127.0.0.1', DNP3_PORT + i), timeout_s, (source_host, 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sequence, self.buffer = 0, b''

    def receive_bytes(self, byte_count: int) -> bytes:
        while len(self.buffer) < byte_count:
            data = self.socket.recv(4096)
            if not data:
                raise ConnectionError('the outstation closed the connection')
            self.buffer += data
        content, self.buffer = self.buffer[:byte_count], self.buffer[byte_count:]
        return content

    def receive_fragment(self) -> bytes:
        fragment = b''
        while True:
            header = self.receive_bytes(10)
            if header[3] == REQUEST_LINK_STATUS:
                self.socket.sendall(encode_frame(LINK_STATUS))
                continue
            data_bytes = header[2] - 5
            segment = b''.join(self.receive_bytes(min(16, data_bytes - offset) + 2)[:-2] for offset in range(0, data_bytes, 16))
            fragment += segment[1:]
            if segment[0] & SEGMENT_FIN:
                break
        if fragment[0] & CON:
            self.send_fragment(bytes([FIR_AND_FIN | fragment[0] & (UNS | 0x0F), CONFIRM]))
        return fragment

    def send_fragment(self, fragment: bytes) -> None:
        self.socket.sendall(encode_frame(USER_DATA, bytes([FIR_AND_FIN]) + fragment))

    def send_request(self, function: int, objects: bytes) -> None:
        self.sequence = (self.sequence + 1) % 16
        self.send_fragment(bytes([FIR_AND_FIN | self.sequence, function]) + objects)

    def run_request(self, function: int, objects: bytes) -> list[bytes]:
        """Return the fragments of the response. Unsolicited ones are confirmed and dropped."""
        self.send_request(function, objects)
        fragments: list[bytes] = []
        while not fragments or not fragments[-1][0] & FIN:
            fragment = self.receive_fragment()
            fragments += [] if fragment[0] & UNS else [fragment]
        return fragments

    def write_proposal(self, kilowatts: int) -> int:
        """Return the status of a direct operate."""
        return self.run_request(DIRECT_OPERATE, encode_proposal(kilowatts))[0][-1]

    def enable_unsolicited(self) -> None:
        """Return once the null response is confirmed."""
        self.run_request(READ, EVENT_CLASSES)
        self.run_request(ENABLE_UNSOLICITED, EVENT_CLASSES)
        self.receive_fragment()
