#!/usr/bin/python3
"""A controller with a wrong clock must follow the output and report its clock, also after it has missed a change of the committee.

Trigger: controller 6 is down during a change of the committee, and starts with its disk and a clock that is 5 s behind.
With --empty-disk: the change only raises `depth`, and controller 6 starts with an empty disk.
Control: the same restart without a change of the configuration.
Expected: within 15 s, controller 6 shows the new output of 50,000 kW (flagged invalid), and its `reason` names the clock.
"""
from harness import *

VICTIM, HAS_EMPTY_DISK = 6, '--empty-disk' in sys.argv
cluster = Cluster(7, 1)
assert cluster.committee == [0, 1, 2, 3, 4], f'committee={cluster.committee}, expected controllers 0 to 4'
cluster.start_nodes(cluster.ids)
cluster.write_accepted_proposal(0, 1000)
cluster.wait_for_output(1000)
cluster.kill_nodes([VICTIM], signal.SIGTERM)
if HAS_EMPTY_DISK:
    cluster.erase_disks([VICTIM])
if not IS_CONTROL:
    key, value = ('depth', 3) if HAS_EMPTY_DISK else ('committee', [0, 1, 2, 3, 5])
    status, text = cluster.apply_configuration(0, lambda text: re.sub(rf'(?m)^{key}: .*$', f'{key}: {value}', text))
    assert status == 0, f'config apply: status={status}, expected 0: {text}'
cluster.write_accepted_proposal(0, 50000)
cluster.wait_for_output(50000)
cluster.clock_offset_s = -5
cluster.start_nodes([VICTIM])
time.sleep(15)
status = cluster.get_json(VICTIM, '/v1/status')
print('peer_problems:', {problem['reason'] for i in range(VICTIM) for problem in cluster.get_json(i, '/v1/status')['peer_problems']})
output_kw, reason = status['output']['setpoint_kw'], status['reason']
report_result(output_kw != 50000 or 'clock' not in reason,
              f"output_kw={output_kw} newest_decided_slot={status['newest_decided_slot']} clock_offset_ms={status['clock_offset_ms']} reason={reason!r}")
