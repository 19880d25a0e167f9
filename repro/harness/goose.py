"""A station bus for one GOOSE publisher, and a subscriber of its output."""
import socket

from harness.script import run_program

PUBLISHER_INTERFACE, SUBSCRIBER_INTERFACE = 'publisher', 'subscriber'
ETHER_TYPE, OUTPUT_APPID, PDU_OFFSET, ALL_DATA_TAG = 0x88B8, b'\x10\x00', 22, 0xAB


def create_bus() -> None:
    run_program('ip', 'link', 'add', PUBLISHER_INTERFACE, 'up', 'type', 'veth', 'peer', 'name', SUBSCRIBER_INTERFACE)
    run_program('ip', 'link', 'set', SUBSCRIBER_INTERFACE, 'up')


def split_fields(content: bytes) -> list[tuple[int, bytes]]:
    """Return the tag and the content of each BER field."""
    fields = []
    while content:
        start, length = 2, content[1]
        if length & 0x80:
            start += length & 0x7F
            length = int.from_bytes(content[2:start], 'big')
        fields.append((content[0], content[start:start + length]))
        content = content[start + length:]
    return fields


class Subscriber:
    def __init__(self, timeout_s: float = 60) -> None:
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self.socket.bind((SUBSCRIBER_INTERFACE, ETHER_TYPE))
        self.socket.settimeout(timeout_s)

    def receive_output_kw(self) -> int:
        """Return the output in the next frame that has it. The kernel has removed the VLAN tag."""
        while True:
            frame = self.socket.recv(2000)
            if frame[14:16] == OUTPUT_APPID:
                pdu_fields = dict(split_fields(split_fields(frame[PDU_OFFSET:])[0][1]))
                return int.from_bytes(split_fields(pdu_fields[ALL_DATA_TAG])[0][1], 'big')
