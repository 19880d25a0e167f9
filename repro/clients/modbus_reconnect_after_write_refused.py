#!/usr/bin/python3
"""A Modbus master uses one connection at a time. After each write it closes, connects again at once (control: after 50 ms),
and writes 0.5 s later. Expected: no exception, because it never writes on another connection while one is open."""
from harness import *

cluster = Cluster(3, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
exception_codes = []
for _ in range(10):
    with socket.create_connection(('127.0.0.1', MODBUS_PORT), 2, ('127.0.0.9', 0)) as connection:
        time.sleep(0.5)
        connection.sendall(struct.pack('>HHHBBHHBI', 1, 0, 11, 1, 16, 0, 2, 4, 70000))
        reply = connection.recv(300)[7:]
        exception_codes.append(0 if reply[0] == 16 else reply[1])
    time.sleep(0.05 if IS_CONTROL else 0)
report_result(any(exception_codes), f'exception codes: expected only 0, got {exception_codes}')
