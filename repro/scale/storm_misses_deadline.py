#!/usr/bin/python3
# Expected failure: N770 (intermittent)
# Runs alone: 1,000 processes
"""`gridpact run` runs 120 slots of scenarios/storm.yaml. Expected: each slot is decided within 150 ms. Needs 32 idle cores.
--control omits the faults. Options: --size=1000 --seed=6402."""
import json
import os
import pathlib
import subprocess
import tempfile

from harness.script import BINARY, IS_CONTROL, PROJECT_ROOT, get_option, report_result
from harness.settings import API_PORT

SIZE, SEED, SLOT_COUNT = get_option('size', 1000), get_option('seed', 6402), 120


def build_scenario() -> str:
    text = (PROJECT_ROOT / 'scenarios/storm.yaml').read_text()
    for key, count in (('controllers', 1000), ('max_faults', 30), ('per_slot', 100), ('count', 17), ('count', 10)):
        text = text.replace(f'{key}: {count}', f'{key}: {max(1, count * SIZE // 1000)}')
    return text.partition('faults:\n')[0] if IS_CONTROL else text


with tempfile.TemporaryDirectory() as directory:
    pathlib.Path(directory, 'scenario.yaml').write_text(build_scenario())
    subprocess.run([BINARY, 'run', 'scenario.yaml', '--out', 'results', '--slots', str(SLOT_COUNT), '--seed', str(SEED),
                    '--base-port', str(API_PORT), '--start-timeout', '120s'],
                   cwd=directory, env=dict(os.environ, TMPDIR=directory), stdout=subprocess.DEVNULL, check=True)
    summary = json.loads(pathlib.Path(directory, 'results/summary.json').read_text())
report_result(summary['missed_slots'] > 0, f'expected missed_slots=0, got missed_slots={summary["missed_slots"]} decision_ms={summary["decision_ms"]} '
                                           f'rounds_max={summary["rounds_max"]} cpu_cores={summary["cpu_cores"]:.1f}')
