#!/usr/bin/python3
"""A Modbus master holds 80,000 kW. Its controller restarts, and a master with another address writes 0 kW. Neither is mapped to a source.
Expected (docs/policy.md#proposals-and-sources): the output stays. --control omits the restart."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

holder, other = '127.0.0.2', '127.0.0.3'
cluster = Cluster(5, 1)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(0, 80000, holder)
cluster.wait_for_output(80000)
time.sleep(2)
if not IS_CONTROL:
    cluster.stop_nodes([0])
    cluster.start_nodes([0])
cluster.wait_for_output(80000)
time.sleep(2)
print(f'holder={holder} other={other} exception_code={cluster.modbus.write_proposal(0, 0, other)}')
lowest_kw = min(cluster.modbus.list_outputs_kw(1, 5))
report_result(lowest_kw < 80000, f'expected an output of 80000 kW throughout; got lowest_output_kw={lowest_kw}')
