#!/usr/bin/python3
# Expected failure: SP5 (intermittent)
# Runs alone: 1,000 processes
"""`gridpact run` runs the first 90 slots of scenarios/growth/national.yaml with 1,000 sites on 8 cores. Expected: each slot is
decided within 2 s, and outputs are valid for 90% of the time. --control omits the faults. The result depends on the processor:
--cores=N should leave 60 to 70% of them busy before the first fault."""
import json
import os
import pathlib
import re
import subprocess
import tempfile

from harness.script import BINARY, IS_CONTROL, get_option, report_result
from harness.settings import API_PORT

SIZE, CORE_COUNT, SLOT_COUNT = get_option('size', 1000), get_option('cores', 8), 90
LIMIT_MS, MIN_VALID_FRACTION = 2000, 0.9


def build_scenario() -> str:
    text = pathlib.Path('scenarios/growth/national.yaml').read_text()
    for key, value in (('controllers', SIZE), ('max_excluded', SIZE // 5), ('slots', SLOT_COUNT)):
        text = re.sub(rf'(?m)^{key}: .*', f'{key}: {value}', text)
    text = re.sub(r'(?m)^.*at_slot: [12]00,.*\n', '', text).replace('count: 50', f'count: {SIZE // 50}')
    return text.partition('faults:\n')[0] if IS_CONTROL else text


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORE_COUNT])
with tempfile.TemporaryDirectory() as directory:
    pathlib.Path(directory, 'scenario.yaml').write_text(build_scenario())
    subprocess.run([BINARY, 'run', 'scenario.yaml', '--out', 'results', '--base-port', str(API_PORT), '--start-timeout', '120s'],
                   cwd=directory, env=dict(os.environ, TMPDIR=directory), stdout=subprocess.DEVNULL, check=True)
    summary = json.loads(pathlib.Path(directory, 'results/summary.json').read_text())
slowest_ms, valid_fraction = summary['decision_ms']['max'] or float('inf'), summary['valid_fraction']
report_result(slowest_ms > LIMIT_MS or valid_fraction < MIN_VALID_FRACTION,
              f'expected decisions within {LIMIT_MS} ms and valid_fraction>={MIN_VALID_FRACTION}, got slowest_ms={slowest_ms:.0f} '
              f'valid_fraction={valid_fraction:.3f}; cpu_cores={summary["cpu_cores"]:.1f} datagrams_per_slot={summary["datagrams_per_slot"]} '
              f'output_mismatch_ms={summary["output_mismatch_ms"]} stride_refused_slots={summary["stride_refused_slots"]}')
