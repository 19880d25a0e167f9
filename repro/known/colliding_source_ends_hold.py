#!/usr/bin/python3
"""Two Modbus masters of one controller have addresses with the same 14-bit hash. One holds 80,000 kW. The controller restarts, and the other writes 0.
Expected (P4, "the same source can still end its hold, and no other source can"): the output stays. --control uses an address that does not collide."""
import itertools, zlib
from harness import *


def compute_source_tag(name):
    checksum = zlib.crc32(name.encode())
    return checksum & 0x3f, (checksum >> 6) % 255


holder, other = next(pair for subnet in range(256) for pair in itertools.combinations([f'127.0.{subnet}.{host}' for host in range(2, 255)], 2)
                     if compute_source_tag(pair[0]) == compute_source_tag(pair[1]))
if IS_CONTROL:
    other = '127.1.0.2'
cluster = Cluster(5, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(0, 80000, holder)
cluster.wait_for_output(80000)
time.sleep(2)
cluster.kill_nodes([0], signal.SIGTERM)
cluster.start_nodes([0])
cluster.wait_for_output(80000)
time.sleep(2)
print(f'holder={holder} other={other} exception_code={cluster.write_proposal(0, 0, other)}')
lowest_kw = min(cluster.list_outputs(1, 5))
report_result(lowest_kw < 80000, f'expected an output of 80000 kW throughout; got lowest_output_kw={lowest_kw}')
