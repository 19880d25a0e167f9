"""Run a scenario on real processes, and print where the time of its slots goes.

    sudo unshare -n sh -c 'ip link set lo up; python3 repro/benchmarks/slot_phases.py BINARY scenarios/storm.yaml --slots 480'

The phases come from the run's history. The CPU and disk shares come from /proc: in each slot, the threads of a few random controllers
are sampled every 10 ms. A controller is left out of a slot if a fault hit it in that slot, in the 2 s before, or in the 1 s after.
"""
import argparse
import collections
import dataclasses
import json
import math
import operator
import pathlib
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterable, Sequence
from typing import Any

SLOT_US, SAMPLE_INTERVAL_US, SAMPLE_COUNT, SAMPLED_PROCESS_COUNT = 250_000, 10_000, 24, 6
PHASES = ('decided', 'known', 'applied')
Record = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Sample:
    """The mean state of some processes, offset_us after a slot's start. The times are cumulative."""

    offset_us: int
    running_ns: float
    runnable_ns: float
    disk_waiter_count: float


@dataclasses.dataclass
class History:
    first_slot: int = 0
    records: dict[tuple[str, int], dict[int, Record]] = dataclasses.field(default_factory=lambda: collections.defaultdict(dict))
    fault_times_us: list[tuple[int, int]] = dataclasses.field(default_factory=list)

    def list_host_delays_ns(self, slot: int) -> list[int]:
        return [record['traffic']['host_delay_ns'] for record in self.records['traffic', slot].values()]

    def list_arrivals(self, kind: str, slot: int) -> list[Record]:
        """Return the first record of each controller without a recent fault, in the order of time."""
        start_us = slot * SLOT_US
        faulty = {controller for at_us, controller in self.fault_times_us if -2_000_000 <= at_us - start_us <= SLOT_US + 1_000_000}
        running = self.records['traffic', slot].keys() - faulty
        return sorted((record for controller, record in self.records[kind, slot].items() if controller in running), key=operator.itemgetter('at_us'))


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(len(ordered) * fraction) - 1)]


def get_offset_ms(arrivals: Sequence[Record], fraction: float) -> float:
    return get_percentile((record['at_us'] - record['slot'] * SLOT_US for record in arrivals), fraction) / 1000


def sample_slot(slot: int, process_ids: Sequence[str]) -> list[Sample]:
    threads = [thread for process_id in process_ids for thread in pathlib.Path(f'/proc/{process_id}/task').iterdir()]
    samples = []
    for index in range(SAMPLE_COUNT):
        time.sleep(max(0, (slot * SLOT_US + index * SAMPLE_INTERVAL_US) / 1e6 - time.time()))
        offset_us = time.time_ns() // 1000 - slot * SLOT_US
        rows = [[*map(int, (thread / 'schedstat').read_text().split()[:2]), ') D ' in (thread / 'stat').read_text()] for thread in threads]
        samples.append(Sample(offset_us, *(sum(column) / len(process_ids) for column in zip(*rows))))
    return samples


def sample_controllers(launcher: subprocess.Popen[bytes]) -> dict[int, list[Sample]]:
    samples_by_slot = {}
    while launcher.poll() is None:
        try:
            process_ids = [child for path in pathlib.Path(f'/proc/{launcher.pid}/task').glob('*/children') for child in path.read_text().split()]
            slot = time.time_ns() // 1000 // SLOT_US + 1
            if len(process_ids) >= SAMPLED_PROCESS_COUNT:
                samples_by_slot[slot] = sample_slot(slot, random.sample(process_ids, SAMPLED_PROCESS_COUNT))
        except (FileNotFoundError, ProcessLookupError):
            pass  # A fault has killed a sampled process.
        time.sleep(0.001)
    return samples_by_slot


def read_history(binary: str, output_directory: str) -> History:
    history = History()
    with subprocess.Popen([binary, 'check', output_directory, '--dump'], stdout=subprocess.PIPE) as process:
        assert process.stdout
        for record in map(json.loads, process.stdout):
            if record['kind'] == 'measurement_started':
                history.first_slot = record['slot']
            elif record['kind'] in ('started', 'fault_started', 'fault_ended'):
                history.fault_times_us.append((record['at_us'], record['controller']))
            elif record['kind'] in (*PHASES, 'traffic'):
                history.records[record['kind'], record['slot']].setdefault(record['controller'], record)
    return history


def print_phases(history: History, slots: range) -> None:
    print('ms after the start; median/p99 over slots: first, half, 90%, last, tail')
    for kind in PHASES:
        rows = [[get_offset_ms(arrivals, fraction) for fraction in (0, 0.5, 0.9, 1)] for slot in slots if (arrivals := history.list_arrivals(kind, slot))]
        columns = zip(*(row + [row[3] - row[2]] for row in rows))
        print(kind, *(f'{statistics.median(column):.1f}/{get_percentile(column, 0.99):.1f}' for column in columns), f'({len(rows)} slots)')


def print_shares(history: History, slots: range, samples_by_slot: dict[int, list[Sample]]) -> None:
    rows = []
    for slot in samples_by_slot.keys() & set(slots):
        if not (arrivals := history.list_arrivals('decided', slot)):
            continue
        duration_ms = get_offset_ms(arrivals, 0.9)
        samples = [sample for sample in samples_by_slot[slot] if sample.offset_us <= duration_ms * 1000 + SAMPLE_INTERVAL_US / 2]
        if samples:
            rows.append([
                duration_ms, (samples[-1].running_ns - samples[0].running_ns) / 1e6, (samples[-1].runnable_ns - samples[0].runnable_ns) / 1e6,
                duration_ms * statistics.mean(sample.disk_waiter_count for sample in samples),
                statistics.mean(record['traffic']['sent_bytes'] for record in history.records['traffic', slot].values()),
                get_percentile((record.get('hops', 0) for record in arrivals), 0.9), statistics.median(history.list_host_delays_ns(slot)) / 1e6])
    names = ('duration_ms', 'running_ms', 'runnable_ms', 'disk_ms', 'sent_bytes_in_slot', 'hops', 'median_host_delay_ms')
    print(f'mean controller until 90% have decided ({len(rows)} slots):', *(f'{name}={statistics.mean(column):.2f}' for name, column in zip(names, zip(*rows))))


def classify_last_decision(history: History, slot: int, arrivals: Sequence[Record]) -> str:
    """Return the first condition that holds for the last controller. It is a coincidence in time, and no proof of a cause."""
    last = arrivals[-1]
    traffic = history.records['traffic', slot][last['controller']]['traffic']
    conditions = {
        'later round': last.get('round', 0) > 2,
        'own loss': traffic['lost_datagrams'] > 0,
        'more hops than 90%': last.get('hops', 0) > get_percentile((record.get('hops', 0) for record in arrivals), 0.9),
        'host delay above the median': traffic['host_delay_ns'] > statistics.median(history.list_host_delays_ns(slot)),
        'other': True,
    }
    return next(name for name, holds in conditions.items() if holds)


def print_tails(history: History, slots: range) -> None:
    tails_ms, late_slots = collections.defaultdict(list), []
    for slot in slots:
        if arrivals := history.list_arrivals('decided', slot):
            condition, last_ms = classify_last_decision(history, slot, arrivals), get_offset_ms(arrivals, 1)
            tails_ms[condition].append(last_ms - get_offset_ms(arrivals, 0.9))
            if last_ms > 150:
                delay_ms = max(history.list_host_delays_ns(slot)) / 1e6
                late_slots.append(f'#{slot - slots[0]} {get_offset_ms(arrivals, 0):.0f}-{last_ms:.0f} ms, {condition}, host delay {delay_ms:.0f} ms;')
    print('last decision (slots, median tail):', *(f'{name} {len(values)}, {statistics.median(values):.1f} ms;' for name, values in sorted(tails_ms.items())))
    print(f'{len(late_slots)} late:', *late_slots[:6])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument('binary')
    parser.add_argument('scenario')
    parser.add_argument('--slots', type=int, default=480)
    parser.add_argument('--seed', default='6403')
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as output_directory:
        command = [options.binary, 'run', options.scenario, '--slots', str(options.slots), '--seed', options.seed, '--out', output_directory]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
            samples_by_slot = sample_controllers(launcher)
        summary = json.loads(pathlib.Path(output_directory, 'summary.json').read_text())
        history = read_history(options.binary, output_directory)
    slots = range(history.first_slot, history.first_slot + options.slots)
    print_phases(history, slots)
    print_shares(history, slots, samples_by_slot)
    print_tails(history, slots)
    keys = ('decision_ms', 'missed_slots', 'valid_fraction', 'cpu_cores', 'datagrams_per_slot', 'bytes_per_slot', 'steal_cores', 'violation_count')
    print(json.dumps({key: summary.get(key) for key in keys}))


if __name__ == '__main__':
    main()
