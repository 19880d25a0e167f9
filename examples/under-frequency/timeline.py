"""Reduces the observations of all sites to the list of outputs that they followed."""

from dataclasses import dataclass

from cluster import Site
from equipment import Observation
from gateways import Reading


@dataclass(frozen=True)
class Step:
    """An output that all connected sites showed as valid."""

    # The time at which the first site saw the output, and the time from then until the last one did.
    monotonic_seconds: float
    spread_seconds: float
    output_kilowatts: int
    # None for a site without a connection, whose equipment keeps its load as it is.
    shares: dict[Site, int | None]


def list_steps(sites: list[Site], observations: list[Observation]) -> list[Step]:
    steps: list[Step] = []
    readings: dict[Site, Reading | None] = dict.fromkeys(sites)
    change_times: dict[Site, float] = {}
    for observation in sorted(observations, key=lambda entry: entry.monotonic_seconds):
        site, reading = observation.site, observation.reading
        previous, readings[site] = readings[site], reading
        if reading and (not previous or previous.output_kilowatts != reading.output_kilowatts):
            change_times[site] = observation.monotonic_seconds
        connected = {site: reading for site, reading in readings.items() if reading}
        outputs = {reading.output_kilowatts for reading in connected.values()}
        is_agreed = len(outputs) == 1 and all(reading.is_valid for reading in connected.values())
        is_new = outputs != {steps[-1].output_kilowatts} if steps else len(connected) == len(sites)
        if is_agreed and is_new:
            times = [change_times[site] for site in connected]
            shares = {site: reading.share_kilowatts if reading else None for site, reading in readings.items()}
            steps.append(Step(min(times), max(times) - min(times), outputs.pop(), shares))
    return steps
