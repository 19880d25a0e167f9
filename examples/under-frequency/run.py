#!/usr/bin/python3
"""Replays a frequency trace against seven controllers, and prints what each site shed. See README.md."""

import argparse
import bisect
import contextlib
import csv
import itertools
import logging
import math
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path

from cluster import Cluster
from equipment import Equipment, compute_proposal
from timeline import Step, list_steps

# The policy, in seconds of the trace.
MIN_HOLD_SECONDS = 60
RESTORE_STEP_KILOWATTS = 15_000
RESTORE_INTERVAL_SECONDS = 10

# The injected faults. The sensor fails at the start of the trace, and the crash is at its lowest frequency.
FAULTY_SENSOR_SITE = "Corby"
FAULTY_SENSOR_HERTZ = 47.0
FAULTY_SENSOR_SECONDS = 10
CRASHED_SITE = "Aston"
CRASH_SECONDS = 20

SETTLING_TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class Sample:
    time: datetime
    frequency_hertz: float


def read_trace(path: str) -> list[Sample]:
    """Raises argparse.ArgumentTypeError with the cause if the file is not a trace."""
    samples: list[Sample] = []
    try:
        with open(path, newline="", encoding="utf-8-sig") as file:
            for row in csv.DictReader(file):
                sample = Sample(datetime.fromisoformat(row["dtm"]), float(row["f"]))
                if not 40 < sample.frequency_hertz < 60 or (samples and sample.time <= samples[-1].time):
                    raise ValueError("the frequency must be 40 to 60 Hz, and the times must ascend")
                samples.append(sample)
        if not samples:
            raise ValueError("no sample")
    except OSError as error:
        raise argparse.ArgumentTypeError(error) from error
    except (KeyError, TypeError, ValueError, csv.Error) as error:
        raise argparse.ArgumentTypeError(f"{path}, row {len(samples) + 2}: {error!r}; expected a CSV file with the columns dtm and f") from error
    return samples


def wait_until(is_met: Callable[[], bool], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_met():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_seconds:.0f} s: {description}")
        time.sleep(0.05)


def wait_for_restoration(equipment: list[Equipment], timeout_seconds: float) -> None:
    def is_restored() -> bool:
        return all(reading and reading.is_valid and reading.output_kilowatts == 0 for reading in [unit.reading for unit in equipment])

    wait_until(is_restored, timeout_seconds, "every site shows a valid output of 0 kW")


def replay_trace(cluster: Cluster, equipment: list[Equipment], trace: list[Sample], speed: float, start_seconds: float) -> None:
    crashed_site = next(site for site in cluster.sites if site.name == CRASHED_SITE)
    crash_sample = min(trace, key=lambda sample: sample.frequency_hertz)
    restart_sample = next((sample for sample in trace if sample.time >= crash_sample.time + timedelta(seconds=CRASH_SECONDS)), trace[-1])
    print(f"{trace[0].time:%X} {FAULTY_SENSOR_SITE}'s sensor reads {FAULTY_SENSOR_HERTZ} Hz for {FAULTY_SENSOR_SECONDS} s", flush=True)
    for sample in trace:
        offset_seconds = (sample.time - trace[0].time).total_seconds()
        time.sleep(max(0.0, start_seconds + offset_seconds / speed - time.monotonic()))
        for unit in equipment:
            is_faulty = unit.site.name == FAULTY_SENSOR_SITE and offset_seconds < FAULTY_SENSOR_SECONDS
            unit.frequency_hertz = FAULTY_SENSOR_HERTZ if is_faulty else sample.frequency_hertz
        if sample is crash_sample:
            print(f"{sample.time:%X} {CRASHED_SITE}'s controller is killed, at {sample.frequency_hertz} Hz", flush=True)
            cluster.kill_controller(crashed_site)
        if sample is restart_sample:
            print(f"{sample.time:%X} {CRASHED_SITE}'s controller restarts", flush=True)
            cluster.start_controller(crashed_site)
    for unit in equipment:
        unit.frequency_hertz = 50.0


def print_steps(steps: list[Step], trace: list[Sample], speed: float, start_seconds: float) -> None:
    rows = [["time", "hz", "output_kw", *(site.name for site in steps[0].shares), "spread_ms"]]
    for step in steps:
        trace_time = trace[0].time + timedelta(seconds=max(0.0, step.monotonic_seconds - start_seconds) * speed)
        sample = trace[bisect.bisect_right(trace, trace_time, key=lambda entry: entry.time) - 1]
        shares = ["-" if share is None else str(share) for share in step.shares.values()]
        spread = "-" if step is steps[0] else f"{step.spread_seconds * 1000:.0f}"
        rows.append([f"{trace_time:%X}.{trace_time.microsecond // 100_000}", f"{sample.frequency_hertz:.3f}", str(step.output_kilowatts), *shares, spread])
    widths = [max(map(len, column)) for column in zip(*rows)]
    print()
    for row in rows:
        print("  ".join(cell.rjust(width) for cell, width in zip(row, widths)))
    change_count = sum(a != b for a, b in itertools.pairwise(compute_proposal(sample.frequency_hertz) for sample in trace))
    print(f"\nA relay changed its proposal {change_count} times. The output changed {len(steps) - 1} times.")


@contextlib.contextmanager
def start_scheme(
    binary: str, directory: Path, policy_flags: list[str], equipment_class: type[Equipment] = Equipment
) -> Iterator[tuple[Cluster, list[Equipment]]]:
    """Starts the controllers and their equipment, waits for valid outputs, and stops both on exit."""
    cluster = Cluster(binary, directory, policy_flags)
    equipment = [equipment_class(cluster, site) for site in cluster.sites]
    try:
        for unit in equipment:
            cluster.start_controller(unit.site)
            unit.start()
        wait_for_restoration(equipment, SETTLING_TIMEOUT_SECONDS)
        yield cluster, equipment
    finally:
        for unit in equipment:
            unit.is_stopping = True
        cluster.stop_controllers()


def run_example(binary: str, directory: Path, trace: list[Sample], speed: float) -> None:
    policy_flags = [
        "--confirmation-count=2",
        f"--min-hold={MIN_HOLD_SECONDS / speed:.3f}s",
        f"--restore-step-kw={RESTORE_STEP_KILOWATTS}",
        f"--restore-interval={RESTORE_INTERVAL_SECONDS / speed:.3f}s",
    ]
    with start_scheme(binary, directory, policy_flags) as (cluster, equipment):
        start_seconds = time.monotonic()
        replay_trace(cluster, equipment, trace, speed, start_seconds)
        restoration_seconds = MIN_HOLD_SECONDS + RESTORE_INTERVAL_SECONDS * math.ceil(compute_proposal(0) / RESTORE_STEP_KILOWATTS)
        wait_for_restoration(equipment, SETTLING_TIMEOUT_SECONDS + restoration_seconds / speed)
        observations = [observation for unit in equipment for observation in unit.observations]
    print_steps(list_steps(cluster.sites, observations), trace, speed, start_seconds)


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--gridpact", default="gridpact", help="the binary (default: gridpact, from PATH)")
    parser.add_argument("--out", type=Path, help="new directory that keeps the cluster file, data directories and logs")


def run_in_directory(output_directory: Path | None, run_scheme: Callable[[Path], None]) -> None:
    """Calls run_scheme with output_directory or a temporary one, and exits with a message if it fails or is interrupted."""
    logging.getLogger("pymodbus").setLevel(logging.CRITICAL)  # It logs each refused connection.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as temporary_directory:
        try:
            run_scheme(output_directory or Path(temporary_directory))
        except (OSError, KeyboardInterrupt) as error:
            sys.exit(f"{Path(sys.argv[0]).name}: {str(error) or 'interrupted'}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=read_trace, help="CSV file with the columns dtm (time) and f (Hz)")
    parser.add_argument("--speed", type=int, choices=range(1, 11), default=1, metavar="1..10", help="speeds up the trace and the policy")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    run_in_directory(arguments.out, lambda directory: run_example(arguments.gridpact, directory, arguments.trace, arguments.speed))


if __name__ == "__main__":
    main()
