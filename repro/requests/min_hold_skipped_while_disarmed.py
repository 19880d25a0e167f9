#!/usr/bin/python3
"""A request begins while more than max_excluded sites are cut off. It is applied when they return 16 s later, and is then lowered.
Expected: equipment keeps the load shed for min_hold_ms=15000 (docs/policy.md#restoration). --control makes the request after the return."""
from harness import *

cluster = Cluster(14, 1, ['--min-hold', '15s'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
sites = cluster.list_others(cluster.committee)
cluster.isolate_nodes(sites[-3:])
time.sleep(2)
is_accepted = not IS_CONTROL and cluster.put_proposal(sites[0], 80000)[0] == 200
time.sleep(16)
cluster.clear_rules()
if not is_accepted:
    cluster.wait_for_output(0)
    assert cluster.put_proposal(sites[0], 80000)[0] == 200
cluster.wait_for_output(80000, [0])
assert cluster.put_proposal(sites[0], 0)[0] == 200
shed_ms = sum_duration(cluster.trace_output(0, 17), lambda output: output[0] == 80000)
report_result(shed_ms < 14000, f'expected shed_ms>=14000, got shed_ms={shed_ms}')
