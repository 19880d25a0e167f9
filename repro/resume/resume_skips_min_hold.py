#!/usr/bin/python3
"""min_hold_ms is 30,000. A relay with one stage sheds 50,000 kW, an operator blocks another site meanwhile, and the load is restored. The relay then sheds the same
50,000 kW again, and returns to 0. After a power cut 6 s later, the acceptors have empty disks, and the operator runs `resume`.
Expected (P13): the output stays at 50,000 kW until 30 s after the second rise.

Usage: BINARY [--control]. In the control, the first event sheds 40,000 kW."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until


def shed_load(kilowatts):
    cluster.modbus.write_confirmed_proposal(5, kilowatts)
    cluster.wait_for_output(kilowatts)
    cluster.modbus.write_confirmed_proposal(5, 0)


cluster = Cluster(9, 1, ['--min-hold', '30s'])
cluster.start_and_wait_for_output(0)
shed_load(40000 if IS_CONTROL else 50000)
time.sleep(3)
cluster.cli.run_with_id(8, 'block', 6)
wait_until(lambda: cluster.count_valid(0) == len(cluster.ids), 40)
rise_time = time.time()
shed_load(50000)
time.sleep(6)
cluster.kill_nodes(cluster.ids)
start_and_resume(cluster, 8)
cluster.modbus.start_cyclic_writes({5: 0})
wait_until(lambda: cluster.count_valid(0) or time.time() > rise_time + 27, 30)
output_kw, elapsed_s = 0 if cluster.count_valid(0) else 50000, time.time() - rise_time
cluster.wait_for_output(output_kw)
report_result(output_kw != 50000, f'output_kw={output_kw} {elapsed_s:.1f} s after the rise (expected 50000 for 30 s)')
