"""A generated feeder table, and Modbus masters that act as its breakers and meters."""
import contextlib
import csv
import dataclasses
import math
import random
import socket
import struct
import threading
import time

from harness.modbus import READ_INPUT_REGISTERS, WRITE_REGISTERS, ModbusMaster, exchange_pdu
from harness.timing import start_thread

FEEDER_BASE_ADDRESS = 1000
COMMAND_NONE, COMMAND_OPEN = 0, 1
BREAKER_OPEN, BREAKER_CLOSED = 1, 2
POLL_INTERVAL_S, READING_INTERVAL_S = 0.05, 10


@dataclasses.dataclass
class Feeder:
    """The distributions are those of the simulator's equipment."""
    nominal_kw: int
    priority: str
    load_kw: int = 0
    metered_kw: int = 0
    has_failed: bool = False
    is_open: bool = False
    is_open_requested: bool = False
    operation_end_s: float = math.inf
    opening_count: int = 0
    opened_at_s: float = 0

    def encode_reading(self) -> bytes:
        return struct.pack('>iH', *((0, BREAKER_OPEN) if self.is_open else (self.metered_kw, BREAKER_CLOSED)))


def generate_feeders(generator: random.Random, site_count: int) -> list[list[Feeder]]:
    """Return the feeders of each site, by point."""
    def draw_feeder() -> Feeder:
        return Feeder(generator.randint(2000, 12000), generator.choices(['1', '2', '3', 'exempt'], [57, 76, 57, 10])[0])

    return [[draw_feeder() for _ in range(generator.randint(1, 16))] for _ in range(site_count)]


def write_feeder_table(path: str, sites: list[list[Feeder]]) -> None:
    with open(path, 'w', newline='') as file:
        writer = csv.writer(file)
        writer.writerow(['site', 'feeder', 'nominal_kw', 'priority', 'point'])
        for i, feeders in enumerate(sites):
            writer.writerows([f'controller-{i}', f'feeder-{point}', feeder.nominal_kw, feeder.priority, point]
                             for point, feeder in enumerate(feeders))


class Switchgear:
    """One thread for each site polls the commands on its connection, operates the breakers, and writes the readings."""

    def __init__(self, master: ModbusMaster, sites: list[list[Feeder]], generator: random.Random) -> None:
        self.master, self.sites, self.generator = master, sites, generator
        self.feeders = [feeder for feeders in sites for feeder in feeders]
        # The Unix times at which a request for a breaker changed, and at which a breaker moved.
        self.command_times_s: list[float] = []
        self.operation_times_s: list[float] = []
        # The metered load of all completed outages, times their durations.
        self.shed_mwh = 0.0
        self.connections: dict[int, socket.socket] = {}
        self.reading_due_times_s = [0.0] * len(sites)
        # Two cycles and a breaker's travel must fit in the controllers' breaker timeout.
        self.longest_cycle_s = 0.0
        self.lock = threading.Lock()
        self.redraw_loads()
        for i in range(len(sites)):
            start_thread(self.poll_site, i)

    def redraw_loads(self, load_factor: float = 1, failed_fraction: float = 0, exporting_fraction: float = 0) -> None:
        """Draw the loads and faults of the next event, and reset the opening counts."""
        uniform = self.generator.uniform
        with self.lock:
            for i, feeders in enumerate(self.sites):
                site_factor, self.reading_due_times_s[i] = load_factor * uniform(0.85, 1.15), 0
                for feeder in feeders:
                    export_ratio = -1 / 3 if uniform(0, 1) < exporting_fraction else 1
                    feeder.load_kw = round(feeder.nominal_kw * site_factor * uniform(0.8, 1.2) * export_ratio)
                    feeder.metered_kw = round(feeder.load_kw * uniform(0.98, 1.02))
                    feeder.has_failed, feeder.opening_count = uniform(0, 1) < failed_fraction, 0

    def sum_off_kw(self) -> int:
        """Return the true load behind the open breakers."""
        return sum(feeder.load_kw for feeder in self.feeders if feeder.is_open)

    def poll_site(self, i: int) -> None:
        while True:
            start = time.time()
            with self.lock:
                self.operate_breakers(i)
            self.exchange_registers(i)
            time.sleep(POLL_INTERVAL_S)
            self.longest_cycle_s = max(self.longest_cycle_s, time.time() - start)

    def operate_breakers(self, i: int) -> None:
        for feeder in self.sites[i]:
            if feeder.operation_end_s <= time.time():
                self.operation_times_s.append(feeder.operation_end_s)
                feeder.is_open, feeder.operation_end_s, self.reading_due_times_s[i] = not feeder.is_open, math.inf, 0
                if feeder.is_open:
                    feeder.opening_count, feeder.opened_at_s = feeder.opening_count + 1, time.time()
                else:
                    self.shed_mwh += feeder.metered_kw * (time.time() - feeder.opened_at_s) / 3.6e6
                self.start_operation(feeder)

    def start_operation(self, feeder: Feeder) -> None:
        if feeder.operation_end_s == math.inf and feeder.is_open != feeder.is_open_requested and not feeder.has_failed:
            feeder.operation_end_s = time.time() + random.uniform(0.25, 0.75)

    def exchange_registers(self, i: int) -> None:
        """Leave the breakers as they are while controller i does not reply. Each connection starts with readings."""
        try:
            if i not in self.connections:
                self.connections[i], self.reading_due_times_s[i] = self.master.open_connection(i), 0
            if self.reading_due_times_s[i] <= time.time():
                self.write_readings(i)
            self.read_commands(i)
        except OSError:
            with contextlib.suppress(KeyError):
                self.connections.pop(i).close()

    def send_request(self, i: int, request: bytes) -> bytes:
        response = exchange_pdu(self.connections[i], request)
        if response[:1] != request[:1]:
            raise ConnectionError(f'controller={i}: response={response.hex()}, expected function={request[0]}')
        return response

    def write_readings(self, i: int) -> None:
        with self.lock:
            self.reading_due_times_s[i] = time.time() + READING_INTERVAL_S
            values = b''.join(feeder.encode_reading() for feeder in self.sites[i])
        header = struct.pack('>BHHB', WRITE_REGISTERS, FEEDER_BASE_ADDRESS, len(values) // 2, len(values))
        self.send_request(i, header + values)

    def read_commands(self, i: int) -> None:
        feeders = self.sites[i]
        response = self.send_request(i, struct.pack('>BHH', READ_INPUT_REGISTERS, FEEDER_BASE_ADDRESS, len(feeders)))
        for feeder, (command,) in zip(feeders, struct.iter_unpack('>H', response[2:])):
            if command != COMMAND_NONE and feeder.is_open_requested != (command == COMMAND_OPEN):
                feeder.is_open_requested = command == COMMAND_OPEN
                self.command_times_s.append(time.time())
                self.start_operation(feeder)
