"""A Modbus TCP master."""
import socket
import struct
import time
from collections.abc import Callable
from typing import NamedTuple

from harness.settings import MODBUS_PORT
from harness.timing import start_thread, wait_until

READ_INPUT_REGISTERS, WRITE_REGISTERS = 4, 16
HEADER_SIZE_BYTES = 7
# Results of a write. Every positive result is an exception code.
NO_REPLY, CONFIRMED, OUTCOME_UNKNOWN = -1, 0, 11


class ModbusOutput(NamedTuple):
    kilowatts: int
    is_valid: int
    is_armed: int
    has_output: int

    def __repr__(self) -> str:
        return repr(tuple(self))


# Each change of an output as (elapsed_ms, output). The output is None while the controller does not reply.
Trace = list[tuple[int, ModbusOutput | None]]


def exchange_pdu(connection: socket.socket, request: bytes) -> bytes:
    """Send the protocol data unit request, and return that of the response."""
    connection.sendall(struct.pack('>HHHB', 1, 0, len(request) + 1, 1) + request)
    return connection.recv(300)[HEADER_SIZE_BYTES:]


def write_on_connection(connection: socket.socket, kilowatts: int) -> int:
    """Write a proposal, and return CONFIRMED or the exception code."""
    response = exchange_pdu(connection, struct.pack('>BHHBI', WRITE_REGISTERS, 0, 2, 4, kilowatts))
    if not response:
        raise ConnectionError('the controller closed the connection')
    return CONFIRMED if response[0] == WRITE_REGISTERS else response[1]


class ModbusMaster:
    """Opens a new connection for each request. The parameter i is the ID of the controller."""

    def __init__(self, timeout_s: float) -> None:
        self.timeout_s = timeout_s

    def open_connection(self, i: int, source_host: str = '') -> socket.socket:
        source_address = (source_host, 0) if source_host else None
        return socket.create_connection(('127.0.0.1', MODBUS_PORT + i), self.timeout_s, source_address)

    def write_proposal(self, i: int, kilowatts: int, source_host: str = '') -> int:
        """Return CONFIRMED, NO_REPLY or the exception code."""
        try:
            with self.open_connection(i, source_host) as connection:
                return write_on_connection(connection, kilowatts)
        except OSError:
            return NO_REPLY

    def write_proposal_with_retries(self, i: int, kilowatts: int) -> int:
        """Make up to 5 attempts while the result is OUTCOME_UNKNOWN, which a late slot causes."""
        results = (self.write_proposal(i, kilowatts) for _ in range(5))
        return next((result for result in results if result != OUTCOME_UNKNOWN), OUTCOME_UNKNOWN)

    def write_confirmed_proposal(self, i: int, kilowatts: int, source_host: str = '', timeout_s: float = 10) -> None:
        """Repeat the write until it is confirmed."""
        wait_until(lambda: self.write_proposal(i, kilowatts, source_host) == CONFIRMED, timeout_s)

    def start_cyclic_writes(self, kilowatts_by_id: dict[int, int]) -> None:
        """Write each value of kilowatts_by_id every second, 1,000 times. The caller may change the values."""
        def write_cycles() -> None:
            for _ in range(1000):
                for i, kilowatts in list(kilowatts_by_id.items()):
                    self.write_proposal(i, kilowatts)
                time.sleep(1)

        start_thread(write_cycles)

    def read_input_registers(self, i: int, address: int, register_count: int) -> bytes:
        """Return no bytes after an exception response or a failed connection."""
        try:
            with self.open_connection(i) as connection:
                return exchange_pdu(connection, struct.pack('>BHH', READ_INPUT_REGISTERS, address, register_count))[2:]
        except OSError:
            return b''

    def read_output(self, i: int) -> ModbusOutput | None:
        registers = self.read_input_registers(i, 0, 15)
        return ModbusOutput(*struct.unpack('>IH16xH4xH', registers)) if len(registers) == 30 else None

    def read_share_kw(self, i: int) -> int:
        return int(struct.unpack('>I', self.read_input_registers(i, 12, 2))[0])

    def trace_output(self, i: int, duration_s: float) -> Trace:
        """Read the output every 20 ms. The last entry repeats the last output at the end of duration_s."""
        start = time.time()
        changes: Trace = []
        while time.time() < start + duration_s:
            output = self.read_output(i)
            if not changes or changes[-1][1] != output:
                changes.append((round((time.time() - start) * 1000), output))
            time.sleep(0.02)
        return changes + [(round(duration_s * 1000), changes[-1][1])]

    def list_outputs_kw(self, i: int, duration_s: float) -> list[int]:
        """Return the successive outputs during duration_s, valid or not."""
        return [output.kilowatts for _, output in self.trace_output(i, duration_s) if output]


def sum_duration(changes: Trace, predicate: Callable[[ModbusOutput], object]) -> int:
    """Return the milliseconds during which predicate(output) is true."""
    return sum(end - start for (start, output), (end, _) in zip(changes, changes[1:]) if output and predicate(output))
