#!/usr/bin/python3
"""Trips a generator in a grid model, with and without seven real controllers that open its feeders. See closed-loop.md."""

import argparse
import importlib.util
import itertools
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import grid
from equipment import STAGES, Equipment
from run import add_cluster_arguments, run_in_directory, start_scheme
from switchgear import FEEDERS_PATH, Switchgear

POLICY_FLAGS = ["--confirmation-count=2", "--min-hold=35s", "--restore-step-kw=15000", "--restore-interval=5s"]
# The first is exempt, and the second exports.
SPARED_FEEDERS = ("Hospital", "Solar farm")


@dataclass(frozen=True)
class Sample:
    time_seconds: float
    frequency_hertz: float
    shed_megawatts: float


def simulate_trip(duration_seconds: float, exchange_values: Callable[[grid.Grid], float]) -> list[Sample]:
    """Runs until duration_seconds or a collapse. exchange_values gets the grid before each step, and returns the shed MW."""
    model, samples = grid.Grid(), []
    while model.get_time_seconds() <= duration_seconds:
        samples.append(Sample(model.get_time_seconds(), model.frequency_hertz, exchange_values(model)))
        if model.frequency_hertz < grid.COLLAPSE_HERTZ:
            break
        model.advance_step(samples[-1].shed_megawatts)
    return samples


class RealTimeCoupling:
    """Connects the grid model to the sites' equipment. It depends only on each site's frequency input and shed load."""

    def __init__(self, equipment: list[Equipment]) -> None:
        self._equipment = equipment
        self._start_seconds = time.monotonic()

    def exchange_values(self, model: grid.Grid) -> float:
        time.sleep(max(0.0, self._start_seconds + model.get_time_seconds() - time.monotonic()))
        for unit in self._equipment:
            unit.frequency_hertz = model.frequency_hertz
        return sum(unit.get_shed_kilowatts() for unit in self._equipment) / 1000


def describe_run(samples: list[Sample]) -> str:
    lowest, last = min(samples, key=lambda sample: sample.frequency_hertz), samples[-1]
    if last.frequency_hertz < grid.COLLAPSE_HERTZ:
        return f"the grid collapses at {last.time_seconds:.1f} s"
    return (
        f"lowest {lowest.frequency_hertz:.2f} Hz at {lowest.time_seconds:.1f} s, final {last.frequency_hertz:.2f} Hz, "
        f"shed up to {max(sample.shed_megawatts for sample in samples):.0f} MW and finally {last.shed_megawatts:.0f} MW"
    )


def print_stage_delays(samples: list[Sample]) -> None:
    for threshold_hertz, kilowatts in reversed(STAGES):
        later = list(itertools.dropwhile(lambda sample: sample.frequency_hertz >= threshold_hertz, samples))
        if shed := next((sample for sample in later if sample.shed_megawatts >= kilowatts / 1000), None):
            delay_ms = (shed.time_seconds - later[0].time_seconds) * 1000
            print(f"Below {threshold_hertz} Hz at {later[0].time_seconds:.2f} s; {kilowatts // 1000} MW are off {delay_ms:.0f} ms later")


def describe_openings(equipment: list[Equipment]) -> str:
    feeders = [feeder for unit in equipment if isinstance(unit, Switchgear) for feeder in unit.feeders]
    counts = [feeder.opening_count for feeder in feeders if feeder.opening_count > 0]
    spared = [feeder.name for feeder in feeders if feeder.name in SPARED_FEEDERS and feeder.opening_count == 0]
    return f"{len(counts)} of {len(feeders)} feeders opened, {sum(counts)} times in all; never: {', '.join(spared)}"


def plot_runs(runs: dict[str, list[Sample]], path: Path) -> None:
    from matplotlib.figure import Figure  # Only --plot needs it.

    figure = Figure(figsize=(8, 5), layout="constrained")
    frequency_axes, load_axes = figure.subplots(2, sharex=True, height_ratios=[3, 1])
    for (label, samples), color in zip(runs.items(), ["tab:red", "tab:blue"]):
        times = [sample.time_seconds for sample in samples]
        frequency_axes.plot(times, [sample.frequency_hertz for sample in samples], color=color, label=label)
        load_axes.plot(times, [sample.shed_megawatts for sample in samples], color=color)
    frequency_axes.hlines([hertz for hertz, _ in STAGES], 0, times[-1], "gray", "dotted", label="Relay stages")
    frequency_axes.hlines(grid.COLLAPSE_HERTZ, 0, times[-1], "black", "dashed", label="Generators disconnect")
    frequency_axes.set(title=f"Loss of {grid.TRIP_MEGAWATTS:.0f} MW in a modelled grid of {grid.LOAD_MEGAWATTS:,.0f} MW", ylabel="Frequency (Hz)")
    frequency_axes.legend(loc="lower right", bbox_to_anchor=(1, 0.08))
    load_axes.set(xlabel="Time (s)", ylabel="Shed (MW)", xlim=(0, times[-1]))
    figure.savefig(path)


def run_example(arguments: argparse.Namespace, directory: Path) -> None:
    runs = {"Without gridpact": simulate_trip(arguments.duration, lambda _: 0.0)}
    init_flags = [*POLICY_FLAGS, f"--feeders={FEEDERS_PATH}"]
    with start_scheme(arguments.gridpact, directory, init_flags, Switchgear) as (_, equipment):
        runs["With gridpact"] = simulate_trip(arguments.duration, RealTimeCoupling(equipment).exchange_values)
    for label, samples in runs.items():
        print(f"{label}: {describe_run(samples)}")
    print_stage_delays(runs["With gridpact"])
    print(describe_openings(equipment))
    if arguments.plot:
        plot_runs(runs, arguments.plot)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--duration", type=int, default=90, help="seconds to run, in real time (default: 90)")
    parser.add_argument("--plot", type=Path, help="PNG, SVG or PDF file for the frequency of both runs")
    arguments = parser.parse_args()
    if not 1 <= arguments.duration <= 3600:
        parser.error(f"--duration={arguments.duration}, expected 1 to 3600")
    if arguments.plot and (arguments.plot.suffix not in (".png", ".svg", ".pdf") or not arguments.plot.parent.is_dir()):
        parser.error(f"--plot={arguments.plot}, expected a .png, .svg or .pdf file in an existing directory")
    if arguments.plot and not importlib.util.find_spec("matplotlib"):
        parser.error("--plot needs the package python3-matplotlib")
    run_in_directory(arguments.out, lambda directory: run_example(arguments, directory))


if __name__ == "__main__":
    main()
