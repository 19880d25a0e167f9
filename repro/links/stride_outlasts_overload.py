#!/usr/bin/python3
"""In `gridpact sim`, 13 sites on 50 ms links have syncs of 300 ms for 10 s. In a second run, 3 coordinators (t = 4) crash every 3 s for 25 s.
Expected: every slot from about 60 s after the last fault is decided. The control has no fault."""
import csv
import json
import subprocess
import tempfile

from harness.script import BINARY, IS_CONTROL, report_result

FIRST_CHECKED_SLOT = 360
FAULTS = [dict(at_slot=20, action='slow_disk', target=dict(all=True), fsync_ms=300, duration_ms=10000),
          dict(at_slot=10, action='coordinator_chain', count=3, duration_ms=500, every_slots=12, until_slot=110)]


def find_last_undecided_slot(faults: list[dict]) -> int:
    with tempfile.TemporaryDirectory() as directory:
        with open(directory + '/scenario.yaml', 'w') as file:
            json.dump(dict(controllers=13, max_faults=4, zones=3, slots=900, link=dict(delay_ms=50), faults=faults,
                           proposals=dict(pattern='stages', per_slot=3, stage_count=4, mean_hold_slots=40, min_kw=1000)), file)
        subprocess.run([BINARY, 'sim', directory + '/scenario.yaml', '--out', directory + '/out'], stdout=subprocess.DEVNULL)
        with open(directory + '/out/slots.csv') as file:
            return max((int(row['slot']) for row in csv.DictReader(file) if row['state'] != 'decided'), default=-1)


last_slots = [find_last_undecided_slot([] if IS_CONTROL else [fault]) for fault in FAULTS]
report_result(max(last_slots) >= FIRST_CHECKED_SLOT, f'expected the last undecided slots before {FIRST_CHECKED_SLOT}, got {last_slots}')
