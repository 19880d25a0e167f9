#!/usr/bin/python3
"""33 Modbus masters of one controller each write a value. The controller restarts. All but the first, which has the lowest, then write 0.
Expected (P2, P4): the output stays at the first master's 10,000 kW; the 33rd write may be refused. --control has 32 masters."""
from harness import *

cluster = Cluster(5, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
addresses = [f'127.0.1.{index + 1}' for index in range(32 if IS_CONTROL else 33)]
# At most 16 sources can be within their lifetime of 5 s.
for index, address in enumerate(addresses):
    result = cluster.write_proposal(0, 10000 + 1000 * index, address)
    assert result == 0 or index == 32, f'write {index} has exception_code={result}, expected 0'
    time.sleep(0.4)
time.sleep(2)
cluster.kill_nodes([0], signal.SIGTERM)
cluster.start_nodes([0])
cluster.wait_for_output(cluster.read_output(1)[0])
for address in addresses[:0:-1]:
    result = cluster.write_proposal(0, 0, address)
    assert result == 0 or address == '127.0.1.33', f'the write of {address} has exception_code={result}, expected 0'
    time.sleep(0.4)
lowest_kw = min(cluster.list_outputs(1, 4))
print(cluster.get_summary(1), repr(open(cluster.directory + '/log0').read()[-300:]))
report_result(lowest_kw < 10000, f'expected an output of at least 10000 kW; got lowest_output_kw={lowest_kw}')
