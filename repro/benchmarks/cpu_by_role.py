"""Run a scenario on real processes, and print the median CPU time and context switches per slot of each role.

    python3 cpu_by_role.py BINARY SCENARIO [FLAG...]

It passes the flags to `gridpact run`. The scenario must last at least 25 s, and have no fault.
"""
import collections
import json
import pathlib
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from typing import NamedTuple

SETTLING_SECONDS, SAMPLE_SECONDS, SLOTS_PER_SECOND = 12, 12, 4


class Controller(NamedTuple):
    process_id: int
    role: str


class Usage(NamedTuple):
    cpu_ns: int
    switch_count: int


def read_role(port: int) -> str:
    with urllib.request.urlopen(f'http://127.0.0.1:{port}/v1/status', timeout=5) as response:
        roles = json.load(response).get('roles') or []
    return next((role for role in ('acceptor', 'relay') if role in roles), 'leaf')


def list_controllers(launcher_id: int, base_port: int) -> list[Controller]:
    controllers = []
    for path in pathlib.Path(f'/proc/{launcher_id}/task').glob('*/children'):
        for process_id in path.read_text().split():
            match = re.search(r'--id\0(\d+)', pathlib.Path(f'/proc/{process_id}/cmdline').read_text())
            if match:
                controllers.append(Controller(int(process_id), read_role(base_port + int(match[1]))))
    return controllers


def read_usage(process_id: int) -> Usage:
    rows = [path.read_text().split() for path in pathlib.Path(f'/proc/{process_id}/task').glob('*/schedstat')]
    return Usage(sum(int(row[0]) for row in rows), sum(int(row[2]) for row in rows))


def print_usage(controllers: list[Controller]) -> None:
    first_readings = [read_usage(controller.process_id) for controller in controllers]
    started_at = time.monotonic()
    time.sleep(SAMPLE_SECONDS)
    slot_count = (time.monotonic() - started_at) * SLOTS_PER_SECOND
    usages_by_role = collections.defaultdict(list)
    for controller, first in zip(controllers, first_readings):
        last = read_usage(controller.process_id)
        usages_by_role[controller.role].append(Usage(last.cpu_ns - first.cpu_ns, last.switch_count - first.switch_count))
    for role, usages in sorted(usages_by_role.items()):
        cpu_ms = statistics.median(usage.cpu_ns for usage in usages) / slot_count / 1e6
        switch_count = statistics.median(usage.switch_count for usage in usages) / slot_count
        print(f'{role}: count={len(usages)} cpu_ms_per_slot={cpu_ms:.3f} switches_per_slot={switch_count:.1f}', flush=True)


def main() -> int:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    flags = sys.argv[3:]
    base_port = int(flags[flags.index('--base-port') + 1]) if '--base-port' in flags else 12000
    with tempfile.TemporaryDirectory() as output_directory:
        command = [sys.argv[1], 'run', sys.argv[2], '--out', output_directory, '--base-port', str(base_port), *flags]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as launcher:
            time.sleep(SETTLING_SECONDS)
            print_usage(list_controllers(launcher.pid, base_port))
    return launcher.returncode


if __name__ == '__main__':
    sys.exit(main())
