#!/usr/bin/python3
"""A misconfigured master proposes 5,000 kW: with RTU framing over TCP, at a one-based address, and with function 6.

docs/modbus.md says that the controller logs the cause of a refused proposal.
Expected: each refused write adds a log line that names the master. --control writes a value above the cap instead.
"""
import socket
import struct
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, MODBUS_PORT

cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
frames = {'above the cap': struct.pack('>HHHBBHHBI', 1, 0, 11, 1, 16, 0, 2, 4, 200_000_000)} if IS_CONTROL else {
    'RTU framing': struct.pack('>BBHHBI', 1, 16, 0, 2, 4, 5000) + bytes.fromhex('fef9'),
    'address 1': struct.pack('>HHHBBHHBI', 1, 0, 11, 1, 16, 1, 2, 4, 5000),
    'function 6': struct.pack('>HHHBBHH', 1, 0, 6, 1, 6, 1, 5000),
}
unlogged_cases = []
for name, frame in frames.items():
    log_offset = len(cluster.read_log(1))
    with socket.create_connection(('127.0.0.1', MODBUS_PORT + 1), 7) as connection:
        connection.sendall(frame)
        print(f'{name}: response={connection.recv(300).hex()}')
    time.sleep(0.5)
    if 'interface=modbus' not in cluster.read_log(1)[log_offset:]:
        unlogged_cases.append(name)
report_result(bool(unlogged_cases), f'unlogged_cases={unlogged_cases}; output={cluster.modbus.read_output(1)}')
