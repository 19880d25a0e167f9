#!/usr/bin/python3
"""A cluster that starts with its disks and with clocks that are behind must be armed within 2 s of their correction.

Trigger: all controllers restart with clocks that are 8 s behind, which are corrected 2 s later. No slot is decided in between.
Control: the clocks are 60 s behind.
Expected: all outputs are valid within TIMEOUT_S of the correction. The documented limit is 2 s.
"""
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

TIMEOUT_S = 120 if '--measure' in sys.argv else 15
cluster = Cluster(7, 1)
cluster.start_nodes(cluster.ids)
cluster.modbus.write_confirmed_proposal(0, 1000)
cluster.wait_for_output(1000)
cluster.kill_nodes(cluster.ids)
cluster.start_nodes(cluster.ids, clock_offset_s=-60 if IS_CONTROL else -8)
time.sleep(2)
assert not any(cluster.http.get_status(i)['live'] for i in cluster.ids), 'a controller is live before the correction, expected none'
for i in cluster.ids:
    cluster.set_clock_offset(i, 0)
start = time.time()
while cluster.count_valid(1000) < len(cluster.ids) and time.time() < start + TIMEOUT_S:
    time.sleep(0.1)
valid_count = cluster.count_valid(1000)
report_result(valid_count < len(cluster.ids), f"valid_count={valid_count} after_s={time.time() - start:.1f} reason={cluster.http.get_status(0)['reason']!r}")
