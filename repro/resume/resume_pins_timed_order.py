#!/usr/bin/python3
"""While a relay sheds 80,000 kW, an operator orders 60,000 kW for 25 s. The relay lowers its hold to 20,000 kW, so the order sets the output.
After a clean stop, the acceptors have empty disks, and the operator runs `resume`. The status shows the order, which then expires. No source writes again.
Expected (P8, N41): the output falls to 20,000 kW.

Usage: BINARY [--control]. In the control, the relay sheds 40,000 kW at first."""
from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
initial_kw = 40000 if IS_CONTROL else 80000
cluster.modbus.write_confirmed_proposal(5, initial_kw)
cluster.wait_for_output(initial_kw)
cluster.cli.run_with_id(8, 'order', 60000, '--slot-count', 100)
cluster.modbus.write_confirmed_proposal(5, 20000)
cluster.wait_for_output(60000)
cluster.stop_nodes()
start_and_resume(cluster, 8)
cluster.wait_for_output(60000)
last_slot = cluster.http.get_status(8)['order']['last_slot']
wait_until(lambda: get_slot() > last_slot + 40, 40)
report_result(cluster.http.get_output_kw(8) != 20000, cluster.http.format_status(8) + ' 10 s after the order expired (expected output_kw=20000)')
