#!/usr/bin/python3
"""A Modbus master writes 0 kW every second on one connection. A second connection from its address writes 0 kW once, and closes.
After ten more confirmed writes of 0 kW, the master writes 50,000 kW on its only connection.
Expected: the write is accepted, because the source has written no other value on another connection (docs/wiring.md#delayed-writes).

The control omits the second connection."""
from harness import *

cluster = Cluster(5, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(2)


def open_connection():
    return socket.create_connection(('127.0.0.1', MODBUS_PORT), 3, ('127.0.0.9', 0))


def write_proposal(connection, kilowatts):
    """Return 0 if the write is protected, or else the exception code."""
    connection.sendall(struct.pack('>HHHBBHHBI', 1, 0, 11, 1, 16, 0, 2, 4, kilowatts))
    reply = connection.recv(300)[7:]
    return 0 if reply[0] == 16 else reply[1]


master = open_connection()
assert write_proposal(master, 0) == 0, 'the first write of 0 kW was refused'
time.sleep(0.5)
if not IS_CONTROL:
    with open_connection() as second_connection:
        assert write_proposal(second_connection, 0) == 0, 'the write on the second connection was refused'
for _ in range(10):
    time.sleep(1)
    if write_proposal(master, 0):
        master.close()
        master = open_connection()
exception_code = write_proposal(master, 50000)
time.sleep(1.5)
report_result(exception_code != 0, f'write of 50000 kW: exception_code={exception_code} (expected 0), output={cluster.read_output(1)}')
