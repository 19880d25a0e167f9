"""A minimal IEC 60870-5-104 controlling station on scapy's codec. It shares no code with the controller."""

import select
import socket
import ssl
import time
from collections import deque
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone

from scapy.contrib.scada import iec104
from scapy.packet import Packet

OUTPUT_ADDRESS = 1000
SHARE_ADDRESS = 1001
PROPOSAL_ADDRESS = 2000
ORDER_ADDRESS = 2001
RELEASE_ADDRESS = 2100
RELEASE_ABSENT_ADDRESS = 2101
# A feeder's objects have these addresses plus its point.
COMMAND_BASE_ADDRESS = 3000
MEASUREMENT_BASE_ADDRESS = 6000
BREAKER_BASE_ADDRESS = 7000
MAX_EVENT_COUNT = 1000
STATION_INTERROGATION = 20
T3_SECONDS = 1
SEQUENCE_MODULUS = 1 << 15
FIRST_COMMAND_TYPE = iec104.IEC104_IO_ID_C_SC_NA_1


@dataclass(frozen=True)
class Point:
    """A monitored information object. quality holds the names of its set quality bits."""

    value: float
    quality: tuple[str, ...]
    time_tag: datetime | None


def decode_point(element: Packet) -> Point:
    fields = element.fields
    time_tag = None
    if "sec_milli" in fields:
        time_tag = datetime(
            2000 + element.year, element.month, element.day_of_month, element.hours, element.minutes, tzinfo=timezone.utc
        ) + timedelta(milliseconds=element.sec_milli)
    quality = tuple(name.upper() for name in ("iv", "nt", "sb", "bl", "ov") if fields.get(name))
    return Point(fields.get("scaled_value", fields.get("spi_value", fields.get("dpi_value"))), quality, time_tag)


class Master:
    """One connection with data transfer started. Methods raise OSError if it fails. Not thread-safe."""

    def __init__(
        self, host: str, port: int, timeout_seconds: float, common_address: int = 1, tls_context: ssl.SSLContext | None = None
    ) -> None:
        self.points: dict[int, Point] = {}
        # The newest points with a time tag and their addresses, oldest first.
        self.events: deque[tuple[int, Point]] = deque(maxlen=MAX_EVENT_COUNT)
        self.common_address = common_address
        self._send_sequence = 0
        self._receive_sequence = 0
        self._t1_seconds = timeout_seconds
        self._deadline, self._is_testing = time.monotonic() + T3_SECONDS, False
        self._socket = socket.create_connection((host, port), timeout_seconds)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self._socket = tls_context.wrap_socket(self._socket, server_hostname=host)
        self._socket.sendall(bytes(iec104.IEC104_U_Message(startdt_act=1)))
        while not self.receive_frame().fields.get("startdt_con"):
            pass

    def wait_for_frame(self, duration_seconds: float) -> bool:
        """Returns whether a frame has arrived. Tests a silent station after t3, because one that loses power closes no connection."""
        has_buffered_input = isinstance(self._socket, ssl.SSLSocket) and self._socket.pending() > 0
        if has_buffered_input or select.select([self._socket], [], [], duration_seconds)[0]:
            self._deadline, self._is_testing = time.monotonic() + T3_SECONDS, False
            return True
        if time.monotonic() >= self._deadline:
            if self._is_testing:
                raise TimeoutError(f"no TESTFR con within t1={self._t1_seconds} s")
            self._socket.sendall(bytes(iec104.IEC104_U_Message(testfr_act=1)))
            self._deadline, self._is_testing = time.monotonic() + self._t1_seconds, True
        return False

    def close(self) -> None:
        self._socket.close()

    def _receive_bytes(self, byte_count: int) -> bytes:
        content = b""
        while len(content) < byte_count:
            chunk = self._socket.recv(byte_count - len(content))
            if not chunk:
                raise ConnectionError("the station closed the connection")
            content += chunk
        return content

    def receive_frame(self) -> Packet:
        """Returns the next frame, after acknowledging it and storing its points."""
        while not self.wait_for_frame(T3_SECONDS):
            pass
        header = self._receive_bytes(2)
        frame = iec104.iec104_decode(header + self._receive_bytes(header[1]))
        if frame.fields.get("testfr_act"):
            self._socket.sendall(bytes(iec104.IEC104_U_Message(testfr_con=1)))
        if not isinstance(frame, iec104.IEC104_I_Message):
            return frame
        if frame.tx_seq_num != self._receive_sequence:
            raise ConnectionError(f"send sequence number={frame.tx_seq_num}, expected {self._receive_sequence}")
        self._receive_sequence = (self._receive_sequence + 1) % SEQUENCE_MODULUS
        self._socket.sendall(bytes(iec104.IEC104_S_Message(rx_seq_num=self._receive_sequence)))
        if frame.type_id < FIRST_COMMAND_TYPE:
            points = [(element.information_object_address, decode_point(element)) for element in frame.io]
            self.points.update(points)
            self.events.extend((address, point) for address, point in points if point.time_tag)
        return frame

    def send_request(self, element: Packet) -> list[Packet]:
        """Activates element, and returns the I frames up to the last reply of the procedure."""
        request = iec104.IEC104_I_Message_SingleIOA(
            tx_seq_num=self._send_sequence,
            rx_seq_num=self._receive_sequence,
            cot=iec104.IEC104_COT_ACT,
            common_asdu_address=self.common_address,
            io=[element],
        )
        self._socket.sendall(bytes(request))
        self._send_sequence = (self._send_sequence + 1) % SEQUENCE_MODULUS
        is_select = element.fields.get("action") or element.fields.get("s_or_e")
        last_cause = iec104.IEC104_COT_ACTCON if is_select else iec104.IEC104_COT_ACTTERM
        replies = []
        while True:
            frame = self.receive_frame()
            if isinstance(frame, iec104.IEC104_I_Message):
                replies.append(frame)
                if frame.type_id == request.type_id and (frame.ack or frame.cot == last_cause):
                    return replies

    def interrogate_station(self) -> list[Packet]:
        return self.send_request(iec104.IEC104_IO_C_IC_NA_1_IOA(information_object_address=0, qoi=STATION_INTERROGATION))

    def send_setpoint(self, kilowatts: float, is_select: bool, address: int = PROPOSAL_ADDRESS) -> list[Packet]:
        return self.send_request(
            iec104.IEC104_IO_C_SE_NC_1_IOA(information_object_address=address, scaled_value=kilowatts, action=int(is_select))
        )

    def operate_setpoint(self, address: int, kilowatts: float) -> bool:
        """Selects and executes a setpoint command, and returns whether the station confirmed both."""
        return all(not self.send_setpoint(kilowatts, is_select, address)[-1].ack for is_select in (True, False))

    def operate_switch(self, address: int) -> bool:
        """Selects and executes the single command ON, and returns whether the station confirmed both."""
        commands = (iec104.IEC104_IO_C_SC_NA_1_IOA(information_object_address=address, scs=1, s_or_e=is_select) for is_select in (1, 0))
        return all(not self.send_request(command)[-1].ack for command in commands)

    def set_proposal(self, kilowatts: float) -> bool:
        return self.operate_setpoint(PROPOSAL_ADDRESS, kilowatts)

    def send_reading(self, point: int, kilowatts: float, position: int) -> bool:
        """Sends the position first, because a controller discards the measurement of a breaker that has closed since."""
        elements = (
            iec104.IEC104_IO_C_DC_NA_1_IOA(information_object_address=BREAKER_BASE_ADDRESS + point, dcs=position),
            iec104.IEC104_IO_C_SE_NC_1_IOA(information_object_address=MEASUREMENT_BASE_ADDRESS + point, scaled_value=kilowatts),
        )
        return all(not self.send_request(element)[-1].ack for element in elements)
