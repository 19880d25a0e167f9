"""Run a scenario on real processes, and print where the time of its slots goes, as Markdown tables.

    python3 slot_phases.py BINARY scenarios/storm.yaml --slots 480

On several hosts, start it on each in place of `gridpact run`. It passes all other flags on. Then collect the output directories:

    python3 slot_phases.py BINARY storm.yaml --out host0 --hosts A,B --host-index 0 --start-at TIME --key-file cluster.key
    python3 slot_phases.py BINARY --results host0 host1 --clock-tolerance 5ms

The phases come from the run's history. The CPU and disk shares come from /proc: in each slot, the threads of a few random controllers
are sampled every 10 ms. A controller is left out of a slot if a fault hit it in that slot, in the 2 s before, or in the 1 s after.
"""
import argparse
import bisect
import collections
import csv
import dataclasses
import json
import math
import pathlib
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

SLOT_US, SAMPLE_INTERVAL_US, SAMPLE_COUNT, SAMPLED_PROCESS_COUNT = 250_000, 10_000, 24, 6
SAMPLES_FILE_NAME = 'process_samples.json'
# A slot's records are summarized at this age, to bound the memory. Later ones are ignored.
OPEN_SLOT_COUNT = 128
DEADLINE_MS = 150
DECIDED, MARKED, NAMED, APPLIED = 'Decided', 'Marked', 'Marked with names', 'Applied a change'
PHASES_BY_KIND = {'decided': (DECIDED,), 'action_mark': (MARKED,), 'known': (MARKED, NAMED)}
IGNORED_PREFIXES = tuple(f'{{"kind":"{kind}"'.encode() for kind in ('lease', 'output_current', 'counts', 'proposed'))
Record = dict[str, Any]


class Sample(NamedTuple):
    """The mean state of some processes, offset_us after a slot's start. The times are cumulative."""

    offset_us: int
    running_ns: float
    runnable_ns: float
    disk_waiter_count: float


class Arrival(NamedTuple):
    """One controller has finished a phase, offset_ms after the slot's start."""

    offset_ms: float
    controller: int
    round: int


@dataclasses.dataclass
class OpenSlot:
    arrivals: dict[str, dict[int, Arrival]] = dataclasses.field(default_factory=lambda: collections.defaultdict(dict))
    traffic: dict[int, Record] = dataclasses.field(default_factory=dict)


@dataclasses.dataclass
class Tables:
    """What each measured slot contributes to the tables."""

    phase_rows: dict[str, list[list[float]]] = dataclasses.field(default_factory=lambda: collections.defaultdict(list))
    # unfinished_counts counts, by phase, the slots in which a controller without a fault never finished it.
    unfinished_counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    share_rows: list[list[float]] = dataclasses.field(default_factory=list)
    tails_ms: dict[tuple[str, str], list[float]] = dataclasses.field(default_factory=lambda: collections.defaultdict(list))


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(len(ordered) * fraction) - 1)]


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
            if process_ids:
                samples_by_slot[slot] = sample_slot(slot, random.sample(process_ids, min(len(process_ids), SAMPLED_PROCESS_COUNT)))
        except (FileNotFoundError, ProcessLookupError):
            pass  # A fault has killed a sampled process.
        time.sleep(0.001)
    return samples_by_slot


def run_scenario(binary: str, scenario: str, output_directory: pathlib.Path, run_flags: Sequence[str]) -> int:
    """Return the launcher's exit status."""
    with subprocess.Popen([binary, 'run', scenario, '--out', output_directory, *run_flags], stdout=sys.stderr) as launcher:
        samples_by_slot = sample_controllers(launcher)
    if output_directory.is_dir():
        (output_directory / SAMPLES_FILE_NAME).write_text(json.dumps(samples_by_slot))
    return launcher.returncode


def read_samples(directories: Iterable[pathlib.Path]) -> dict[int, list[list[Sample]]]:
    """Return each host's samples, by slot."""
    samples_by_slot = collections.defaultdict(list)
    for directory in directories:
        if (directory / SAMPLES_FILE_NAME).exists():
            for slot, samples in json.loads((directory / SAMPLES_FILE_NAME).read_text()).items():
                samples_by_slot[int(slot)].append([Sample(*sample) for sample in samples])
    return samples_by_slot


def read_records(binary: str, directory: pathlib.Path) -> Iterator[Record]:
    with subprocess.Popen([binary, 'check', directory, '--dump'], stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield from (json.loads(line) for line in process.stdout if not line.startswith(IGNORED_PREFIXES))


class Analysis:
    """Turns the records of a run, in the order of time, into Tables."""

    def __init__(self, summary: Record, changing_slots: set[int], samples_by_slot: dict[int, list[list[Sample]]]) -> None:
        self.changing_slots, self.samples_by_slot = changing_slots, samples_by_slot
        self.slots = range(summary['first_slot'], summary['first_slot'] + summary['slots'])
        self.slowest_rate_kbit_s = min(link['rate_kbit_s'] for link in summary['link_classes'])
        self.open_slots: dict[int, OpenSlot] = collections.defaultdict(OpenSlot)
        self.first_open_slot = self.slots.start
        # host_first_ids holds the lowest controller ID of each host.
        self.host_first_ids: set[int] = set()
        # faults and stalls hold [start_us, end_us] intervals, by controller.
        self.faults: dict[int, list[list[float]]] = collections.defaultdict(list)
        self.stalls: dict[int, collections.deque[list[float]]] = collections.defaultdict(lambda: collections.deque(maxlen=2 * OPEN_SLOT_COUNT))
        self.applied_slots: dict[int, int] = {}
        self.tables = Tables()

    def add_record(self, record: Record) -> None:
        kind, controller, slot = record['kind'], record['controller'], record.get('slot', 0)
        self.close_slots(record['at_us'] // SLOT_US - OPEN_SLOT_COUNT)
        if kind == 'fault_started':
            self.faults[controller].append([record['at_us'], record.get('until_us', math.inf)])
        elif kind == 'host_stall':
            self.stalls[controller].append([record['until_us'] - record['traffic']['host_delay_ns'] / 1000, record['until_us']])
        elif kind == 'steal_time':
            self.host_first_ids.add(controller)
        elif kind == 'applied':
            # The application of a slot also ends the wait for the earlier ones.
            for earlier in range(max(self.applied_slots.get(controller, 0) + 1, self.first_open_slot), slot + 1):
                if earlier in self.changing_slots:
                    self.add_arrival(APPLIED, earlier, record)
            self.applied_slots[controller] = slot
        elif kind == 'traffic' and slot >= self.first_open_slot:
            self.open_slots[slot].traffic[controller] = record.get('traffic', {})
        elif slot >= self.first_open_slot:
            for phase in PHASES_BY_KIND.get(kind, ()):
                self.add_arrival(phase, slot, record)

    def add_arrival(self, phase: str, slot: int, record: Record) -> None:
        arrival = Arrival((record['at_us'] - slot * SLOT_US) / 1000, record['controller'], record.get('round', 0))
        self.open_slots[slot].arrivals[phase].setdefault(arrival.controller, arrival)

    def close_slots(self, end_slot: int) -> None:
        while self.first_open_slot < min(end_slot, self.slots.stop):
            self.summarize_slot(self.first_open_slot, self.open_slots.pop(self.first_open_slot, OpenSlot()))
            self.first_open_slot += 1

    def summarize_slot(self, slot: int, state: OpenSlot) -> None:
        start_us = slot * SLOT_US
        faulty = {controller for controller, faults in self.faults.items() if overlaps_interval(faults, start_us - 2e6, start_us + SLOT_US + 1e6)}
        running, first_ids = state.traffic.keys() - faulty, sorted(self.host_first_ids)
        for phase in (DECIDED, MARKED, NAMED, APPLIED) if slot in self.changing_slots else (DECIDED, MARKED, NAMED):
            arrivals = sorted(arrival for controller, arrival in state.arrivals[phase].items() if controller in running)
            self.tables.unfinished_counts[phase] += len(arrivals) < len(running)
            if not arrivals:
                continue
            first, half, most, last = (get_percentile((arrival.offset_ms for arrival in arrivals), fraction) for fraction in (0, 0.5, 0.9, 1))
            # The arrivals ascend, so each host keeps the time of its last controller.
            host_ends_ms = {bisect.bisect(first_ids, arrival.controller): arrival.offset_ms for arrival in arrivals}.values()
            self.tables.phase_rows[phase].append([first, half, most, last, last - most, *(get_percentile(host_ends_ms, fraction) for fraction in (0.5, 0.9))])
            if phase == DECIDED:
                self.add_shares(slot, state, most)
            if phase == DECIDED and last > DEADLINE_MS or phase == APPLIED:
                self.tables.tails_ms[phase, self.classify_last_arrival(slot, state, arrivals[-1], last - most)].append(last - most)

    def add_shares(self, slot: int, state: OpenSlot, duration_ms: float) -> None:
        sending_ms = statistics.mean(traffic.get('sent_bytes', 0) for traffic in state.traffic.values()) * 8 / self.slowest_rate_kbit_s
        for host_samples in self.samples_by_slot.get(slot, ()):
            samples = [sample for sample in host_samples if sample.offset_us <= duration_ms * 1000 + SAMPLE_INTERVAL_US / 2]
            if samples:
                running_ms = (samples[-1].running_ns - samples[0].running_ns) / 1e6
                runnable_ms = (samples[-1].runnable_ns - samples[0].runnable_ns) / 1e6
                disk_ms = duration_ms * statistics.mean(sample.disk_waiter_count for sample in samples)
                self.tables.share_rows.append([duration_ms, running_ms, runnable_ms, disk_ms, sending_ms, duration_ms - running_ms - runnable_ms])

    def classify_last_arrival(self, slot: int, state: OpenSlot, last: Arrival, tail_ms: float) -> str:
        """Return the first condition that holds. It is a coincidence in time, and no proof of a cause."""
        start_us = slot * SLOT_US
        conditions = {
            'It was within 5 ms of 90% of the controllers: all waited': tail_ms <= 5,
            'Its own host was at least 20 ms late': overlaps_interval(self.stalls[last.controller], start_us, start_us + last.offset_ms * 1000),
            'The vote needed a third round': last.round > 2,
            'Its link lost a datagram': state.traffic[last.controller].get('lost_datagrams', 0) > 0,
            'It waited for others': True,
        }
        return next(name for name, holds in conditions.items() if holds)


def overlaps_interval(intervals: Iterable[Sequence[float]], start: float, end: float) -> bool:
    return any(interval[0] <= end and interval[1] >= start for interval in intervals)


def print_table(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (columns, ['---'] * len(columns), *rows):
        print('|', ' | '.join(map(str, row)), '|')
    print()


def format_spread(values: Sequence[float]) -> str:
    return f'{statistics.median(values):,.0f} ({get_percentile(values, 0.99):,.0f})'


def print_tables(tables: Tables, summary: Record) -> None:
    print("Times are ms from the slot's start: the median slot, and in parentheses the slowest 1%.\n")
    print_table(
        ('Phase', 'Slots', 'Unfinished', 'First', 'Half', '90%', 'Last', 'Long tail', 'Half of the hosts', '90% of them'),
        ([phase, len(rows), tables.unfinished_counts[phase], *map(format_spread, zip(*rows))] for phase, rows in tables.phase_rows.items()))
    activities = ('In all', 'Computes', 'Waits for a core', 'Has a thread waiting for the disk', 'Sends, at most', 'Waits for datagrams or the disk')
    print_table(
        ('Until 90% have decided, the mean controller', 'ms'),
        ((name, f'{statistics.mean(column):.1f}') for name, column in zip(activities, zip(*tables.share_rows))))
    print_table(
        ('Phase', f'The last controller of each change, and of each decision after {DEADLINE_MS} ms', 'Slots', 'Long tail'),
        ((*key, len(tails), format_spread(tails)) for key, tails in sorted(tables.tails_ms.items())))
    keys = ('on_time_fraction', 'decision_ms', 'shed_ms', 'action_ms', 'valid_fraction', 'output_mismatch_ms', 'uninformed_changes', 'undisturbed',
            'host_delay_ms', 'steal_cores', 'cpu_cores', 'datagrams_per_slot', 'violation_count')
    print_table(('Result', 'Value'), ((f'`{key}`', json.dumps(summary.get(key))) for key in keys))


def analyze_results(binary: str, directories: Sequence[pathlib.Path], clock_tolerance: str, merged_directory: pathlib.Path) -> int:
    """Print the tables, and return the checker's exit status."""
    command = [binary, 'check', *map(str, directories), '--clock-tolerance', clock_tolerance, '--out', str(merged_directory)]
    exit_status = subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode
    if not (merged_directory / 'summary.json').exists():
        return exit_status
    summary = json.loads((merged_directory / 'summary.json').read_text())
    with open(merged_directory / 'slots.csv') as file:
        outputs = [(int(row['absolute_slot']), row['output_kw']) for row in csv.DictReader(file) if row['output_kw']]
    changing_slots = {slot for (_, previous), (slot, output) in zip(outputs, outputs[1:]) if output != previous}
    analysis = Analysis(summary, changing_slots, read_samples(directories))
    for record in read_records(binary, merged_directory):
        analysis.add_record(record)
    analysis.close_slots(analysis.slots.stop)
    print_tables(analysis.tables, summary)
    return exit_status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument('binary')
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument('scenario', nargs='?')
    source.add_argument('--results', nargs='+', type=pathlib.Path, help='output directories of a finished run, one for each host')
    parser.add_argument('--out', type=pathlib.Path, help='output directory of the run; required with --hosts')
    parser.add_argument('--clock-tolerance', default='0s', help="as for `gridpact check`")
    options, run_flags = parser.parse_known_args()
    has_hosts = any(flag.partition('=')[0] == '--hosts' for flag in run_flags)
    if options.results and run_flags:
        parser.error(f'unrecognized arguments: {" ".join(run_flags)}')
    if has_hosts and not options.out:
        parser.error('--hosts requires --out')
    with tempfile.TemporaryDirectory() as name:
        directories, run_status = options.results or [options.out or pathlib.Path(name, 'run')], 0
        if options.scenario:
            run_status = run_scenario(options.binary, options.scenario, directories[0], run_flags)
        if has_hosts:
            return run_status
        return max(run_status, analyze_results(options.binary, directories, options.clock_tolerance, pathlib.Path(name, 'merged')))


if __name__ == '__main__':
    sys.exit(main())
