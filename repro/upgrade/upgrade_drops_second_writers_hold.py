#!/usr/bin/python3
# Upgrades from: bdbd3e2 1fb2fd03
"""Usage: BINARY OLD_BINARY [--control]. The second Modbus master of site 4 has a confirmed hold. After the upgrade
it is mapped to a name that is not declared yet, and each site's three default sources write 0 kW.
Expected: the hold stays until `release --absent`. --control omits the write over IEC 104."""
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.iec104 import IEC104Master
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import IEC104_PORT, MODBUS_PORT
from harness.timing import wait_until

SITE = 4
ALLOW_FLAGS = ['--modbus-allow', '127.0.0.1,127.0.0.2']
HOLD_REQUEST = struct.pack('>HHHBBHHBI', 1, 0, 11, 1, 16, 0, 2, 4, 50000)
cluster = Cluster(5, 1, binary=OLD_BINARY)
cluster.node_flags = ALLOW_FLAGS
cluster.start_and_wait_for_output(0)
with socket.create_connection(('127.0.0.1', MODBUS_PORT + SITE), 5, ('127.0.0.2', 0)) as connection:
    wait_until(lambda: connection.sendall(HOLD_REQUEST) or connection.recv(99)[7] == 16)
cluster.wait_for_output(50000)
cluster.stop_nodes(cluster.ids)
cluster.binary = BINARY
for i in cluster.ids:
    cluster.node_flags = [*ALLOW_FLAGS, '--modbus-source', 'modbus=127.0.0.1', '--modbus-source', 'uvls=127.0.0.2',
                          '--iec104-listen', f'127.0.0.1:{IEC104_PORT + i}']
    cluster.start_nodes([i])
cluster.wait_for_output(50000)


def write_zeros(i: int) -> int:
    """Write 0 kW from each default source of site i, and return the HTTP status."""
    cluster.modbus.write_confirmed_proposal(i, 0, timeout_s=20)
    assert IS_CONTROL or IEC104Master(i).send_setpoint(0)
    return cluster.http.put_proposal(i, 0).status


with ThreadPoolExecutor(len(cluster.ids)) as pool:
    statuses = list(pool.map(write_zeros, cluster.ids))
assert set(statuses) <= {200, 504}, f'statuses={statuses}, expected 200 or 504'
time.sleep(3)
output_kw = cluster.http.get_summary(0)['output_kw']
cluster.cli.run_with_address(0, 'release', '--absent')
cluster.wait_for_output(0)
report_result(output_kw != 50000, f'output_kw={output_kw}, expected 50000')
