#!/usr/bin/python3
"""t acceptors die and stay down on narrow links. The survivors do not return to service.

  default                       31 controllers, t = 15, links of 128 kbit/s exactly as declared, no other fault
  --size=N --faults=T --rate=R  another cluster
  --undeclared                  the links are declared at 1,000 kbit/s, and slow to the rate 10 s before the kill
  --control                     3 acceptors die
Expected (B4, B19, G16): from 20 s to 50 s after the kill, the survivors are armed in at least 90% of the samples."""
import sys
import time

from harness.lab import LabRun
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import wait_until

size, max_faults, link = get_option('size', 31), get_option('faults', 15), {'rate_kbit_s': get_option('rate', 128)}
kill_count = 3 if IS_CONTROL else max_faults
scenario = {'controllers': size, 'max_faults': max_faults, 'slots': 2000, 'seed': get_option('seed', 1), 'proposals': {'pattern': 'single', 'slot_count': 8},
            'faults': [{'at_slot': 42, 'action': 'kill', 'target': {'role': 'acceptor', 'count': kill_count}}]}
if '--undeclared' in sys.argv:
    scenario['faults'].append({'at_slot': 2, 'action': 'link_change', 'target': {'all': True}, 'link': link})
else:
    scenario['link'] = link
run = LabRun(scenario)
wait_until(lambda: run.slot_lines, 70)
wait_until(lambda: time.sleep(0.5) or len(run.list_health()) == size - kill_count, 30)
time.sleep(20)
first_line, samples = len(run.slot_lines), []
for _ in range(get_option('samples', 30)):
    samples.append(run.count_armed())
    time.sleep(1)
lines, armed_percent = run.slot_lines[first_line:], 100 * sum(samples) / len(samples) / (size - kill_count)
print(f'pending_slots={sum("pending" in line for line in lines)} of {len(lines)}', next(iter(run.list_health().items())))
report_result(armed_percent < 90, f'expected the {size - kill_count} survivors of {kill_count} crashes (t = {max_faults}) to be armed in at least 90% of the samples; got {armed_percent:.0f}%')
