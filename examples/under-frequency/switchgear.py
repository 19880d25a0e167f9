"""A site's breakers and meters: they follow the controller's feeder commands, and report positions and loads."""

import csv
import math
import time
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster, Site
from equipment import Equipment
from gateways import COMMAND_NONE, COMMAND_OPEN, Gateway

FEEDERS_PATH = Path(__file__).with_name("feeders.csv")
BREAKER_SECONDS = 0.1
# A controller ignores a reading after 30 s.
READING_INTERVAL_SECONDS = 10.0


@dataclass
class Feeder:
    name: str
    # The power while the breaker is closed. It is negative for a feeder that exports.
    load_kilowatts: int
    is_open: bool = False
    opening_count: int = 0
    operation_end_seconds: float = math.inf
    reading_due_seconds: float = 0.0

    def follow_command(self, command: int, now_seconds: float) -> None:
        if now_seconds >= self.operation_end_seconds:
            self.is_open, self.operation_end_seconds, self.reading_due_seconds = not self.is_open, math.inf, 0.0
            self.opening_count += self.is_open
        if command != COMMAND_NONE and self.is_open != (command == COMMAND_OPEN):
            self.operation_end_seconds = min(self.operation_end_seconds, now_seconds + BREAKER_SECONDS)


def read_feeders(site: Site) -> list[Feeder]:
    """Returns the feeders of site by point. `gridpact init` numbers them in the order of their rows."""
    with FEEDERS_PATH.open(newline="") as file:
        return [Feeder(row["feeder"], int(row["load_kw"])) for row in csv.DictReader(file) if row["site"] == site.name]


class Switchgear(Equipment):
    """Equipment that sheds whole feeders instead of a share."""

    def __init__(self, cluster: Cluster, site: Site) -> None:
        super().__init__(cluster, site)
        self.feeders = read_feeders(site)

    def get_shed_kilowatts(self) -> int:
        return sum(feeder.load_kilowatts for feeder in self.feeders if feeder.is_open)

    def _follow_output(self, gateway: Gateway) -> None:
        # A restarted controller has no readings.
        for feeder in self.feeders:
            feeder.reading_due_seconds = 0.0
        while not self.is_stopping:
            self._send_readings(gateway)
            self._record_reading(gateway.read_output())
            for feeder, command in zip(self.feeders, gateway.read_commands(len(self.feeders))):
                feeder.follow_command(command, time.monotonic())

    def _send_readings(self, gateway: Gateway) -> None:
        for point, feeder in enumerate(self.feeders):
            if time.monotonic() >= feeder.reading_due_seconds:
                gateway.send_reading(point, 0 if feeder.is_open else feeder.load_kilowatts, feeder.is_open)
                feeder.reading_due_seconds = time.monotonic() + READING_INTERVAL_SECONDS
