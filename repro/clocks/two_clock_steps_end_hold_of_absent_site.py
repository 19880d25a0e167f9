#!/usr/bin/python3
"""A site with a confirmed hold of 10 minutes is cut off. All clocks step 1 h ahead twice, with valid outputs in between.
Then the site returns. This takes 200 s, because each step fences all controllers for 90 s.

Expected: the hold keeps its duration. --control has one step of 2 h.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until

INITIAL_OFFSET_S = 0.001
cluster = Cluster(7, 1)
firewall.create_table()
reader, *_, holder = cluster.list_others(cluster.committee)
cluster.start_nodes(cluster.ids, clock_offset_s=INITIAL_OFFSET_S)
cluster.wait_for_output(0)
cluster.http.put_confirmed_proposal(holder, 50000, 2400)
cluster.modbus.start_cyclic_writes({reader: 0})
cluster.wait_for_output(50000)
firewall.isolate_nodes([holder])
for offset_s in [7200 if IS_CONTROL else 3600, 7200]:
    for i in cluster.ids:
        cluster.set_clock_offset(i, INITIAL_OFFSET_S + offset_s)
    time.sleep(2)
    cluster.wait_for_output(50000, [reader], 120)
firewall.clear_rules()
poll_until(lambda: cluster.has_output() or cluster.http.get_output_kw(reader) != 50000, 30, 0.2)
lowest_kw = min(cluster.modbus.list_outputs_kw(reader, 8))
report_result(lowest_kw < 50000, f'expected 50000 kW, got {cluster.http.format_status(reader)}')
