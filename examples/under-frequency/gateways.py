"""The two ways in which a site's equipment reaches its controller. Both raise OSError if the connection fails."""

import time
from dataclasses import dataclass

import iec104_master
from pymodbus.client import ModbusTcpClient
from pymodbus.exceptions import ModbusException

TIMEOUT_SECONDS = 2
READ_TIMEOUT_SECONDS = 1
POLL_INTERVAL_SECONDS = 0.02
# A feeder's command and its breaker's position have these values on both protocols.
COMMAND_NONE, COMMAND_OPEN = 0, 1
BREAKER_OPEN, BREAKER_CLOSED = 1, 2


@dataclass(frozen=True)
class Reading:
    output_kilowatts: int
    share_kilowatts: int
    is_valid: bool
    is_armed: bool


class ModbusGateway:
    """Polls input registers 0-14 in one request, which reads one snapshot."""

    # A Modbus proposal stands for 5 s after each write.
    repeat_interval_seconds = 1.0

    def __init__(self, host: str, port: int, source_host: str = "127.0.0.1") -> None:
        # Each client connects at its first request. The reply to a write can take 0.4 s longer than that to a read.
        self._reader = ModbusTcpClient(host, port, timeout=READ_TIMEOUT_SECONDS, source_address=(source_host, 0))
        self._writer = ModbusTcpClient(host, port, timeout=TIMEOUT_SECONDS, source_address=(source_host, 0))

    def close(self) -> None:
        self._reader.close()
        self._writer.close()

    def set_proposal(self, kilowatts: int) -> bool:
        """Returns False if the proposal is refused or not confirmed."""
        return self._write_registers(0, list(divmod(kilowatts, 1 << 16)))

    def send_reading(self, point: int, kilowatts: int, is_open: bool) -> None:
        values = [*divmod(kilowatts % (1 << 32), 1 << 16), BREAKER_OPEN if is_open else BREAKER_CLOSED]
        if not self._write_registers(1000 + 3 * point, values):
            raise ConnectionError(f"the controller refused the reading of point={point}")

    def read_commands(self, feeder_count: int) -> list[int]:
        return self._read_input_registers(1000, feeder_count)

    def _write_registers(self, address: int, values: list[int]) -> bool:
        try:
            response = self._writer.write_registers(address, values, slave=1)
        except ModbusException as error:
            raise ConnectionError(error) from error
        # pymodbus returns a timeout instead of raising it, and would reconnect unnoticed.
        if isinstance(response, ModbusException):
            raise ConnectionError(response)
        return not response.isError()

    def _read_input_registers(self, address: int, register_count: int) -> list[int]:
        try:
            response = self._reader.read_input_registers(address, register_count, slave=1)
        except ModbusException as error:
            raise ConnectionError(error) from error
        if response.isError():
            raise ConnectionError(response)
        return list(response.registers)

    def read_output(self) -> Reading | None:
        """Returns None if the controller has no output."""
        time.sleep(POLL_INTERVAL_SECONDS)
        registers = self._read_input_registers(0, 15)
        if not registers[14]:
            return None
        return Reading(registers[0] << 16 | registers[1], registers[12] << 16 | registers[13], bool(registers[2]), bool(registers[11]))


class IEC104Gateway:
    """Interrogates the station once, and then follows its spontaneous reports."""

    # An IEC 104 proposal stands for 24 hours.
    repeat_interval_seconds = 3600.0

    def __init__(self, host: str, port: int) -> None:
        self._master = iec104_master.Master(host, port, TIMEOUT_SECONDS)
        if self._master.interrogate_station()[-1].ack:
            self.close()
            raise ConnectionError("the station ended the interrogation negatively")

    def close(self) -> None:
        self._master.close()

    def set_proposal(self, kilowatts: int) -> bool:
        return self._master.set_proposal(kilowatts)

    def send_reading(self, point: int, kilowatts: int, is_open: bool) -> None:
        if not self._master.send_reading(point, kilowatts, BREAKER_OPEN if is_open else BREAKER_CLOSED):
            raise ConnectionError(f"the controller refused the reading of point={point}")

    def read_commands(self, feeder_count: int) -> list[int]:
        """Returns the commands that read_output has received so far."""
        addresses = range(iec104_master.COMMAND_BASE_ADDRESS, iec104_master.COMMAND_BASE_ADDRESS + feeder_count)
        return [int(self._master.points[address].value) for address in addresses]

    def read_output(self) -> Reading | None:
        """Returns None if the controller has no output."""
        if self._master.wait_for_frame(POLL_INTERVAL_SECONDS):
            self._master.receive_frame()
        output, share = self._master.points[iec104_master.OUTPUT_ADDRESS], self._master.points[iec104_master.SHARE_ADDRESS]
        if "SB" in output.quality:
            return None
        return Reading(int(output.value), int(share.value), "IV" not in output.quality, "NT" not in output.quality)


Gateway = ModbusGateway | IEC104Gateway
