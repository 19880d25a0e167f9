#!/usr/bin/python3
"""A controller with a wrong clock must follow the output and report its clock, also after it has missed a change of the committee.

Trigger: controller 6 is down during a change of the committee, and starts with its disk and a clock that is 5 s behind.
With --empty-disk: the change only raises `depth`, and controller 6 starts with an empty disk.
Control: the same restart without a change of the configuration.
Expected: within 15 s, controller 6 shows the new output of 50,000 kW (flagged invalid), and its `reason` names the clock.
"""
import re
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

VICTIM, HAS_EMPTY_DISK = 6, '--empty-disk' in sys.argv
cluster = Cluster(7, 1)
assert cluster.committee == [0, 1, 2, 3, 4], f'committee={cluster.committee}, expected controllers 0 to 4'
cluster.start_nodes(cluster.ids)
cluster.modbus.write_confirmed_proposal(0, 1000)
cluster.wait_for_output(1000)
cluster.stop_nodes([VICTIM])
if HAS_EMPTY_DISK:
    cluster.disks.erase_data([VICTIM])
if not IS_CONTROL:
    key, value = ('depth', 3) if HAS_EMPTY_DISK else ('committee', [0, 1, 2, 3, 5])
    cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^{key}: .*$', f'{key}: {value}', text))
cluster.modbus.write_confirmed_proposal(0, 50000)
cluster.wait_for_output(50000)
cluster.start_nodes([VICTIM], clock_offset_s=-5)
time.sleep(15)
status = cluster.http.get_status(VICTIM)
print('peer_problems:', {problem['reason'] for i in range(VICTIM) for problem in cluster.http.get_status(i)['peer_problems']})
output_kw, reason = status['output']['setpoint_kw'], status['reason']
report_result(output_kw != 50000 or 'clock' not in reason,
              f"output_kw={output_kw} newest_decided_slot={status['newest_decided_slot']} clock_offset_ms={status['clock_offset_ms']} reason={reason!r}")
