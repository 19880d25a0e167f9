#!/usr/bin/python3
"""A request begins while more than max_excluded sites are cut off. It is applied when they return 16 s later, and is then lowered.
Expected: equipment keeps the load shed for min_hold_ms=15000 (docs/policy.md#restoration). --control makes the request after the return."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.modbus import sum_duration
from harness.script import IS_CONTROL, report_result

cluster = Cluster(14, 1, ['--min-hold', '15s'])
cluster.start_and_wait_for_output(0)
sites = cluster.list_others(cluster.committee)
firewall.isolate_nodes(sites[-3:])
time.sleep(2)
is_accepted = not IS_CONTROL and cluster.http.put_proposal(sites[0], 80000).status == 200
time.sleep(16)
firewall.clear_rules()
if not is_accepted:
    cluster.wait_for_output(0)
    assert cluster.http.put_proposal(sites[0], 80000).status == 200
cluster.wait_for_output(80000, [0])
assert cluster.http.put_proposal(sites[0], 0).status == 200
shed_ms = sum_duration(cluster.modbus.trace_output(0, 17), lambda output: output.kilowatts == 80000)
report_result(shed_ms < 14000, f'expected shed_ms>=14000, got shed_ms={shed_ms}')
