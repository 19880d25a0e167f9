#!/usr/bin/python3
"""A Modbus master writes 0 kW every second on one connection. A second connection from its address writes 0 kW once, and closes.
After ten more confirmed writes of 0 kW, the master writes 50,000 kW on its only connection.
Expected: the write is accepted, because the source has written no other value on another connection (docs/wiring.md#delayed-writes).

The control omits the second connection."""
import socket
import time

from harness.cluster import Cluster
from harness.modbus import write_on_connection
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS, MODBUS_PORT

cluster = Cluster(5, 1, ['--zones', '5'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(2)


def open_connection():
    return socket.create_connection(('127.0.0.1', MODBUS_PORT), 3, ('127.0.0.9', 0))


master = open_connection()
assert write_on_connection(master, 0) == 0, 'the first write of 0 kW was refused'
time.sleep(0.5)
if not IS_CONTROL:
    with open_connection() as second_connection:
        assert write_on_connection(second_connection, 0) == 0, 'the write on the second connection was refused'
for _ in range(10):
    time.sleep(1)
    if write_on_connection(master, 0):
        master.close()
        master = open_connection()
exception_code = write_on_connection(master, 50000)
time.sleep(1.5)
report_result(exception_code != 0, f'write of 50000 kW: exception_code={exception_code} (expected 0), output={cluster.http.get_output(1)}')
