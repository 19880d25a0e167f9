#!/usr/bin/python3
"""An order of 60,000 kW and a block of site 6 stand. The cluster runs with clocks 8 h ahead, and is rewound. The acceptors' directories are replaced by
empty ones, as docs/rewind.md#mistakes advises for two mistakes. Sites 5 to 8 keep theirs. The operator runs `resume`, and a relay writes its usual 0 kW.
Expected (O11, docs/deployment.md#lost-disks): the order and the block stand.
With --release, site 5 places a hold of 40,000 kW under the wrong clocks instead, and the operator releases it after the resume. Another site then asks for
70,000 kW, and lowers that to 0. Expected (P9): the output falls to 0 kW.

Usage: BINARY [--control] [--release]. The control runs with correct clocks, and resumes without a rewind."""
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result

IS_RELEASE = '--release' in sys.argv
cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
if not IS_RELEASE:
    cluster.cli.run_with_id(8, 'order', 60000)
    cluster.cli.run_with_id(8, 'block', 6)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 8 * 3600)
if IS_RELEASE:
    cluster.wait_for_output(0)
    cluster.modbus.write_confirmed_proposal(5, 40000)
initial_kw = 40000 if IS_RELEASE else 60000
cluster.wait_for_output(initial_kw)
time.sleep(2)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.rewind_directories()
start_and_resume(cluster, 8)
cluster.wait_for_output(initial_kw)
if IS_RELEASE:
    cluster.cli.run_with_id(8, 'release')
    cluster.wait_for_output(0)
    time.sleep(2)
    cluster.modbus.write_confirmed_proposal(7, 70000)
    cluster.wait_for_output(70000)
cluster.modbus.start_cyclic_writes({7: 0})
time.sleep(8)
print(cluster.http.format_status(8))
actual, expected = (cluster.http.get_output_kw(8), len(cluster.http.get_status(8)['blocked'])), (0, 0) if IS_RELEASE else (60000, 1)
report_result(actual != expected, f'(output_kw, blocked_count)={actual} 8 s after a relay wrote 0 kW (expected {expected})')
