#!/usr/bin/python3
"""Controller 3 of 7 has an undeclared link of 30 ms plus up to 25 ms of jitter. It restarts with a clock that is 34 ms ahead, which that link cannot reveal.
10 s later the clock is corrected. After a further 2 s it steps by +34 ms for 5 s.
Expected (G23): a clock that steps by over 25 ms while its controller runs is fenced. --control restarts with a correct clock."""
import sys
import time

from harness.lab import LabRun
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import get_slot, wait_until

target, correct_s = {'ids': [3]}, get_option('correct-s', 2)
faults = [{'at_slot': 2, 'action': 'kill', 'target': target, 'duration_ms': 500},
          {'at_slot': 42 + 4 * correct_s, 'action': 'clock_step', 'target': target, 'step_ms': 34, 'duration_ms': 5000}]
if not IS_CONTROL:
    faults.append({'at_slot': 2, 'action': 'clock_step', 'target': target, 'step_ms': 34, 'duration_ms': 10000})
run = LabRun({'controllers': 7, 'max_faults': 2, 'slots': 2000, 'seed': get_option('seed', 1), 'faults': faults,
              'link_overrides': [{'target': target, 'delay_ms': 30, 'jitter_ms': 25, 'declared': '--declared' in sys.argv}]})
wait_until(lambda: run.http.get_json(3, '/healthz'))
wait_until(lambda: not run.http.get_json(3, '/healthz'), 70)
correction_time = get_slot() / 4 + 10
corrected, stepped = [], []
while (elapsed_s := time.time() - correction_time) < correct_s + 4.5:
    is_live = run.http.get_json(3, '/healthz').get('live', False)
    if 0.5 < elapsed_s < correct_s - 0.5:
        corrected.append(is_live)
    elif elapsed_s > correct_s + 0.5:
        stepped.append(is_live)
    time.sleep(0.1)
report_result(any(stepped), f'expected fenced after a step of 34 ms; got live in '
              f'{sum(corrected)} of {len(corrected)} samples while correct, and in {sum(stepped)} of {len(stepped)} after the step')
