"""A site's equipment, wired as docs/wiring.md describes: a frequency relay that proposes, and load that follows the share."""

import contextlib
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from cluster import Cluster, Site
from gateways import Gateway, Reading

# The relay asks for the load of the first stage whose threshold the frequency is below. It has no hysteresis.
STAGES = ((48.9, 90_000), (49.1, 60_000), (49.3, 30_000))
RECONNECT_INTERVAL_SECONDS = 0.1
ARMING_TIMEOUT_SECONDS = 2.0


def compute_proposal(frequency_hertz: float) -> int:
    return next((kilowatts for threshold_hertz, kilowatts in STAGES if frequency_hertz < threshold_hertz), 0)


@dataclass(frozen=True)
class Observation:
    """A change at one site. reading is None if the connection was lost."""

    monotonic_seconds: float
    site: Site
    reading: Reading | None


class Equipment(threading.Thread):
    """Runs until is_stopping is set. Another thread sets frequency_hertz, and reads reading and observations."""

    def __init__(self, cluster: Cluster, site: Site) -> None:
        super().__init__(name=site.name)
        self.site = site
        self.frequency_hertz = 50.0
        self.is_stopping = False
        self.reading: Reading | None = None
        self.observations: list[Observation] = []
        self._cluster = cluster
        self._shed_kilowatts = 0

    def get_shed_kilowatts(self) -> int:
        """Returns the load that the site has disconnected. It stays off while the controller is unreachable."""
        return self._shed_kilowatts

    def run(self) -> None:
        """The relay has its own connection, so that a write that waits for its confirmation delays no read."""
        if self.site.has_relay:
            threading.Thread(target=self._run_relay).start()
        while not self.is_stopping:
            if not self._use_gateway(self._follow_output):
                self._record_reading(None)  # The load stays as it is.
                time.sleep(RECONNECT_INTERVAL_SECONDS)

    def _run_relay(self) -> None:
        while not self.is_stopping and not self._use_gateway(self._write_proposals):
            time.sleep(RECONNECT_INTERVAL_SECONDS)

    def _use_gateway(self, run_session: Callable[[Gateway], None]) -> bool:
        """Returns False if the connection failed."""
        with contextlib.suppress(OSError), self._cluster.open_gateway(self.site) as gateway:
            run_session(gateway)
            return True
        return False

    def _write_proposals(self, gateway: Gateway) -> None:
        """Proposes again on each connection, because a proposal from before a controller's restart cannot shed more."""
        confirmed_kilowatts, repeat_time = None, 0.0
        while not self.is_stopping:
            kilowatts = compute_proposal(self.frequency_hertz)
            if kilowatts != confirmed_kilowatts or time.monotonic() >= repeat_time:
                # An unconfirmed write can have replaced the last confirmed one.
                confirmed_kilowatts = kilowatts if gateway.set_proposal(kilowatts) else None
                repeat_time = time.monotonic() + gateway.repeat_interval_seconds
            gateway.read_output()  # It paces the loop, and detects a lost connection.

    def _follow_output(self, gateway: Gateway) -> None:
        was_armed, arming_deadline = False, time.monotonic() + ARMING_TIMEOUT_SECONDS
        while not self.is_stopping:
            if reading := gateway.read_output():
                # A restarted controller can show an old output until it is armed. One that stays unarmed may only shed more.
                was_armed = was_armed or reading.is_armed
                rise_kilowatts = reading.share_kilowatts - self._shed_kilowatts
                if was_armed or rise_kilowatts == 0 or (rise_kilowatts > 0 and time.monotonic() >= arming_deadline):
                    self._shed_kilowatts = reading.share_kilowatts
                    self._record_reading(reading)

    def _record_reading(self, reading: Reading | None) -> None:
        if reading != self.reading:
            self.reading = reading
            self.observations.append(Observation(time.monotonic(), self.site, reading))
