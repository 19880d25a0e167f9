#!/usr/bin/python3
"""Site 4 is partitioned during an order, and keeps its share of 13,000 kW after the release. Site 1 then restarts.
Expected: the reply to `release`, the statuses of sites 0 and 1, and the event report name that site and its load.

Usage: BINARY [--control]. The control partitions no site."""
import re
import time

from harness.scenarios.loads import LoadCluster
from harness.script import IS_CONTROL, report_result

cluster = LoadCluster()
cluster.cli.run_with_id(0, 'order', 65000)
time.sleep(2)
if not IS_CONTROL:
    cluster.count_out_node(4)
texts = [cluster.cli.run_with_id(0, 'release').stdout]
cluster.wait_for_output(0, range(4))
cluster.stop_nodes([1])
cluster.start_nodes([1])
cluster.wait_for_output(0, range(4))
time.sleep(5)
shed_kw = sum(cluster.read_shares())
assert shed_kw == (0 if IS_CONTROL else 13000), f'shed_kw={shed_kw}'
texts += [cluster.cli.run_with_id(i, 'status').stdout for i in (0, 1)]
print(*texts, sep='\n')
is_named = [bool(re.search('STILL SHED.*13,000 kW at controller-4', text)) for text in texts]
recorded_kw = cluster.read_event()['sites'][4].get('stranded_kw', 0)
report_result(is_named != [shed_kw > 0] * 3 or recorded_kw != shed_kw,
              f'is_named={is_named} and recorded_kw={recorded_kw}, expected reports of {shed_kw} kW')
