#!/usr/bin/python3
"""`release --absent` fails. A site then writes a hold and is cut off, and a second `release --absent` ends that hold.
Expected (docs/policy.md#commands): the hold stays ended after the repair. --control omits the failed command."""
from hold_cluster import *

cluster = HoldCluster(9, 2, edit_text=lambda text: set_max_excluded(text, 1))
cluster.write_iec104(0, 0)
cluster.isolate_nodes([7, 8])
time.sleep(1)
assert IS_CONTROL or cluster.run_cli(0, 'release', '--absent')[0] == 1
cluster.clear_rules()
time.sleep(1.2)
cluster.write_iec104(5, 50000)
cluster.isolate_nodes([5])
assert cluster.run_cli(0, 'release', '--absent')[0] == 0
time.sleep(3)
cluster.wait_for_output(0, [0])
cluster.clear_rules()
time.sleep(4)
cluster.report_output(0)
