"""Measure the time from a Modbus operator's write of inhibits to its response, at all offsets within a slot.

    sudo PYTHONPATH=repro python3 repro/benchmarks/modbus_inhibit_time.py BINARY

Every other write has the inhibits of two feeders. The controller answers with an exception after 400 ms.
"""
import statistics
import struct
import time

from harness.grid import Feeder, Grid
from harness.modbus import WRITE_REGISTERS, exchange_pdu
from harness.timing import sleep_until_offset

INHIBIT_ADDRESS, SITE, WRITE_COUNT = 2000, 6, 20
grid = Grid(7, 1, [Feeder(SITE, 8000), Feeder(SITE, 8000), Feeder(0, 8000)])
grid.cluster.node_flags = ['--modbus-operators', '127.0.0.1']
grid.start_cluster()
connection = grid.cluster.modbus.open_connection(SITE)
durations_ms, exceptions = [], []
for index in range(WRITE_COUNT):
    values = struct.pack('>H', index // 2 % 2 == 0) * (1 + index % 2)
    request = struct.pack('>BHHB', WRITE_REGISTERS, INHIBIT_ADDRESS, len(values) // 2, len(values)) + values
    sleep_until_offset(index * 250 // WRITE_COUNT)
    start_s = time.monotonic()
    response = exchange_pdu(connection, request)
    durations_ms.append(round((time.monotonic() - start_s) * 1000))
    if response[0] != request[0]:
        exceptions.append(response.hex())
print(f'median {statistics.median(durations_ms)} ms, slowest {max(durations_ms)} ms, exceptions={exceptions}')
