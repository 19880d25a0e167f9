#!/usr/bin/python3
"""The history pages of one running acceptor read as zeros. Recovery then closes its decided slots as refused.

Controller 2 is cut off while 0 and 1 decide. The cells of those slots are zeroed on the disk of 1. Then 0 is down while 2 returns.
Expected: no controller answers `refused` for a slot that was reported as decided. The control leaves the disk intact.
With --garbage, the cells are overwritten with 0xff instead, which is detected.
"""
import glob
from harness import *

cluster = Cluster(3, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(2)
cluster.isolate_nodes([2])
time.sleep(2)
status, proposal = cluster.put_proposal(0, 5000, 20)
assert status == 200, f'proposal status={status}, expected 200'
first, last = proposal['first_slot'], proposal['last_slot']
# An acceptor drops the vote of a stored decision after about 8 s.
time.sleep(20)
decided_slots = [slot for slot, outcome in cluster.read_outcomes(1, first, last).items() if outcome == ('decided', 5000)]
assert decided_slots, 'no slot decided 5000 kW'
for path in [] if IS_CONTROL else glob.glob(cluster.get_data_directory(1) + '/history-*'):
    segment_start = int(path.rsplit('-', 1)[1])
    with open(path, 'r+b') as file:
        for slot in range(max(first, segment_start), min(last + 1, segment_start + 16384)):
            file.seek((slot - segment_start) * CELL_SIZE_BYTES)
            file.write((b'\xff' if '--garbage' in sys.argv else b'\0') * CELL_SIZE_BYTES)
cluster.kill_nodes([0])
cluster.clear_rules()
time.sleep(20)
cluster.start_nodes([0])
time.sleep(10)
refused_counts = []
for i in cluster.ids:
    outcomes = cluster.read_outcomes(i, first, last)
    refused_counts.append(sum(outcomes[slot][0] == 'refused' for slot in decided_slots))
    print(f'controller={i} slot={decided_slots[0]} outcome={outcomes[decided_slots[0]]} '
          f'conflicting_decisions={cluster.get_status(i)["counters"]["conflicting_decisions"]}')
report_result(any(refused_counts), f'expected 0 of {len(decided_slots)} decided slots to read refused; got {refused_counts} at controllers {cluster.ids}')
