#!/usr/bin/python3
"""A Modbus master uses one connection at a time. After each write it closes, connects again at once (control: after 50 ms),
and writes 0.5 s later. Expected: no exception, because it never writes on another connection while one is open."""
import socket
import time

from harness.cluster import Cluster
from harness.modbus import write_on_connection
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, MODBUS_PORT

cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
exception_codes = []
for _ in range(10):
    with socket.create_connection(('127.0.0.1', MODBUS_PORT), 2, ('127.0.0.9', 0)) as connection:
        time.sleep(0.5)
        exception_codes.append(write_on_connection(connection, 70000))
    time.sleep(0.05 if IS_CONTROL else 0)
report_result(any(exception_codes), f'exception codes: expected only 0, got {exception_codes}')
