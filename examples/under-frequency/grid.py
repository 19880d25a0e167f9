"""The frequency of an island grid after the loss of a generator: one swing equation, with the parameters of closed-loop.md."""

from dataclasses import dataclass

NOMINAL_HERTZ = 50.0
LOAD_MEGAWATTS = 1200.0
# The inertia constants times the ratings of the generators that remain.
KINETIC_ENERGY_MEGAWATT_SECONDS = 7800.0
# The load falls by 1% for each 1% of frequency.
LOAD_DAMPING = 1.0

TRIP_SECONDS = 2.0
TRIP_MEGAWATTS = 132.0

PRIMARY_RESERVE_MEGAWATTS = 40.0
GOVERNOR_MEGAWATTS_PER_HERTZ = 200.0
GOVERNOR_TIME_CONSTANT_SECONDS = 5.0

# A standby generator ramps up until it has replaced the tripped one. It pauses while the frequency is above nominal.
STANDBY_START_SECONDS = 32.0
STANDBY_MEGAWATTS_PER_SECOND = 3.0

# Below this frequency, the generators' own protection disconnects them.
COLLAPSE_HERTZ = 47.5
STEP_SECONDS = 0.01


@dataclass
class Grid:
    """A grid in balance at the nominal frequency. The powers are deviations from that state."""

    step_count: int = 0
    frequency_hertz: float = NOMINAL_HERTZ
    governor_megawatts: float = 0.0
    standby_megawatts: float = 0.0

    def get_time_seconds(self) -> float:
        return self.step_count * STEP_SECONDS

    def advance_step(self, shed_megawatts: float) -> None:
        """Integrates over STEP_SECONDS with Euler's method."""
        deviation_hertz = self.frequency_hertz - NOMINAL_HERTZ
        load = (LOAD_MEGAWATTS - shed_megawatts) * (1 + LOAD_DAMPING * deviation_hertz / NOMINAL_HERTZ)
        generation = LOAD_MEGAWATTS + self.governor_megawatts + self.standby_megawatts
        if self.get_time_seconds() >= TRIP_SECONDS:
            generation -= TRIP_MEGAWATTS
        self.frequency_hertz += STEP_SECONDS * NOMINAL_HERTZ * (generation - load) / (2 * KINETIC_ENERGY_MEGAWATT_SECONDS)

        target = min(-GOVERNOR_MEGAWATTS_PER_HERTZ * deviation_hertz, PRIMARY_RESERVE_MEGAWATTS)
        self.governor_megawatts += STEP_SECONDS * (target - self.governor_megawatts) / GOVERNOR_TIME_CONSTANT_SECONDS
        if self.get_time_seconds() >= STANDBY_START_SECONDS and deviation_hertz < 0:
            self.standby_megawatts = min(self.standby_megawatts + STEP_SECONDS * STANDBY_MEGAWATTS_PER_SECOND, TRIP_MEGAWATTS)
        self.step_count += 1
