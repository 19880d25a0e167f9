"""How the example's equipment treats a station that stops answering."""

import contextlib
import logging
import socket
import threading
import time
import unittest
from types import SimpleNamespace
from typing import Any

from equipment import Equipment
from gateways import IEC104Gateway, ModbusGateway, Reading
from run import wait_until

TIMEOUT_SECONDS = 30
# STARTDT con; objects 1000 and 1001 with 0 kW; the termination of the interrogation.
IEC104_GREETING = bytes.fromhex(
    "68 04 0b000000"
    "68 1a 0000 0000 0d 02 1400 0100 e80300 00000000 00 e90300 00000000 00"
    "68 0e 0200 0000 64 01 0a00 0100 000000 14"
)
# STARTDT con; the negative confirmation of the interrogation.
IEC104_REFUSAL = bytes.fromhex("68 04 0b000000 68 0e 0000 0000 64 01 4700 0100 000000 14")

logging.getLogger("pymodbus").setLevel(logging.CRITICAL)


class GatewayTest(unittest.TestCase):
    def start_silent_station(self, greeting: bytes) -> int:
        """Returns the port of a server that sends only greeting, and never closes."""
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        threading.Thread(target=lambda: self.enterContext(listener.accept()[0]).sendall(greeting), daemon=True).start()
        return int(listener.getsockname()[1])

    def test_iec104_gateway_detects_silent_station(self) -> None:
        with contextlib.closing(IEC104Gateway("127.0.0.1", self.start_silent_station(IEC104_GREETING))) as gateway:
            deadline = time.monotonic() + TIMEOUT_SECONDS
            with self.assertRaises(OSError):
                while time.monotonic() < deadline:
                    gateway.read_output()

    def test_iec104_gateway_treats_negative_interrogation_as_lost_connection(self) -> None:
        with self.assertRaisesRegex(ConnectionError, "interrogation"):
            IEC104Gateway("127.0.0.1", self.start_silent_station(IEC104_REFUSAL)).read_output()

    def test_modbus_write_timeout_is_no_refusal(self) -> None:
        with contextlib.closing(ModbusGateway("127.0.0.1", self.start_silent_station(b""))) as gateway, self.assertRaises(OSError):
            gateway.set_proposal(1)

    def test_load_follows_output_while_write_waits(self) -> None:
        is_answered, expected = threading.Event(), Reading(60_000, 10_000, is_valid=True, is_armed=True)
        gateway = SimpleNamespace(set_proposal=lambda _: is_answered.wait(), read_output=lambda: expected, repeat_interval_seconds=1)
        cluster: Any = SimpleNamespace(open_gateway=lambda _: contextlib.nullcontext(gateway))
        site: Any = SimpleNamespace(name="site", has_relay=True)
        equipment = Equipment(cluster, site)
        equipment.start()
        try:
            wait_until(lambda: equipment.reading == expected, TIMEOUT_SECONDS, "the equipment has read the output")
        finally:
            equipment.is_stopping = True
            is_answered.set()


if __name__ == "__main__":
    unittest.main()
