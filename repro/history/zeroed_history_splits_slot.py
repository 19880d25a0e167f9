#!/usr/bin/python3
"""The history pages of one running acceptor read as zeros. Recovery then closes its decided slots as refused.

Controller 2 is cut off while 0 and 1 decide. The cells of those slots are zeroed on the disk of 1. Then 0 is down while 2 returns.
Expected: no controller answers `refused` for a slot that was reported as decided. The control leaves the disk intact.
With --garbage, the cells are overwritten with 0xff instead, which is detected.
"""
import glob
import sys
import time

from harness import firewall
from harness.cluster import Cluster
from harness.disks import CELL_SIZE_BYTES
from harness.scenarios.history import report_refused_decisions
from harness.script import IS_CONTROL
from harness.settings import HTTP_ONLY

cluster = Cluster(3, 1, clients=HTTP_ONLY)
cluster.start_and_wait_for_output(0)
time.sleep(2)
firewall.isolate_nodes([2])
time.sleep(2)
status, proposal = cluster.http.put_proposal(0, 5000, 20)
assert status == 200, f'proposal status={status}, expected 200'
first, last = proposal['first_slot'], proposal['last_slot']
# An acceptor drops the vote of a stored decision after about 8 s.
time.sleep(20)
decided_slots = [slot for slot, outcome in cluster.http.read_outcomes(1, first, last).items() if outcome == ('decided', 5000)]
assert decided_slots, 'no slot decided 5000 kW'
for path in [] if IS_CONTROL else glob.glob(cluster.get_data_directory(1) + '/history-*'):
    segment_start = int(path.rsplit('-', 1)[1])
    with open(path, 'r+b') as file:
        for slot in range(max(first, segment_start), min(last + 1, segment_start + 16384)):
            file.seek((slot - segment_start) * CELL_SIZE_BYTES)
            file.write((b'\xff' if '--garbage' in sys.argv else b'\0') * CELL_SIZE_BYTES)
cluster.kill_nodes([0])
firewall.clear_rules()
time.sleep(20)
cluster.start_nodes([0])
time.sleep(10)
report_refused_decisions(cluster, decided_slots)
