#!/usr/bin/python3
"""16 Modbus masters of one controller, the limit, are mapped to their own sources and each write a value. The controller restarts.
All but the first, which has the lowest value, then write 0 kW, and so does an unmapped master.
Expected (docs/policy.md#proposals-and-sources): the unmapped master is refused, the output stays at the first master's 10,000 kW or more,
and it follows that master's next writes. --control omits the restart."""
import re

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

ILLEGAL_DATA_VALUE, UNMAPPED_ADDRESS = 3, '127.0.1.17'
addresses_by_source = {f'master{index}': f'127.0.1.{index + 1}' for index in range(16)}
addresses = list(addresses_by_source.values())
cluster = Cluster(5, 1)
cluster.edit_cluster_file(lambda text: re.sub(r'{id: \d+,', rf'\g<0> sources: [{", ".join(addresses_by_source)}],', text))
cluster.node_flags = [f'--modbus-source={source}={address}' for source, address in addresses_by_source.items()]
cluster.node_flags.append('--modbus-allow=127.0.0.0/8')
cluster.start_and_wait_for_output(0)
for index, address in enumerate(addresses):
    cluster.modbus.write_confirmed_proposal(0, 10000 + 1000 * index, address)
cluster.wait_for_output(25000)
if not IS_CONTROL:
    cluster.stop_nodes([0])
    cluster.start_nodes([0])
cluster.wait_for_output(25000)
for address in addresses[:0:-1]:
    cluster.modbus.write_confirmed_proposal(0, 0, address)
exception_code = cluster.modbus.write_proposal(0, 0, UNMAPPED_ADDRESS)
lowest_kw = min(cluster.modbus.list_outputs_kw(1, 4))
final_outputs_kw = []
for kilowatts in (10000, 0):
    cluster.modbus.write_confirmed_proposal(0, kilowatts, addresses[0])
    final_outputs_kw.append(cluster.modbus.list_outputs_kw(1, 5)[-1])
report_result(exception_code != ILLEGAL_DATA_VALUE or lowest_kw < 10000 or final_outputs_kw != [10000, 0],
              f'expected exception 3, at least 10000 kW, and then [10000, 0] kW; got exception_code={exception_code} '
              f'lowest_output_kw={lowest_kw} final_outputs_kw={final_outputs_kw}')
