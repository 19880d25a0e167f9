#!/usr/bin/python3
"""Without a fault, a Modbus master pipelines 120 writes, 40 ms apart, of values that rise, fall and include 0 kW.

Expected: at least 90% get a normal response. A late decision can cause exception 11. --control writes one value.
"""
import random
import struct
import time

from harness.cluster import Cluster
from harness.modbus import HEADER_SIZE_BYTES, WRITE_REGISTERS
from harness.script import IS_CONTROL, report_result

SITE, WRITE_COUNT = 8, 120
cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(SITE, 100)
cluster.wait_for_output(100)
generator = random.Random(1)
confirmed_count = 0
with cluster.modbus.open_connection(SITE) as connection, connection.makefile('rb') as reader:
    for index in range(WRITE_COUNT):
        kilowatts = 100 if IS_CONTROL else generator.choice([0, 100, 400 * index])
        connection.sendall(struct.pack('>HHHBBHHBI', index, 0, 11, 1, WRITE_REGISTERS, 0, 2, 4, kilowatts))
        time.sleep(0.04)
    for _ in range(WRITE_COUNT):
        length_bytes = struct.unpack('>4xHx', reader.read(HEADER_SIZE_BYTES))[0]
        confirmed_count += reader.read(length_bytes - 1)[0] == WRITE_REGISTERS
report_result(confirmed_count < 0.9 * WRITE_COUNT, f'expected at least 90% normal responses, got {confirmed_count} of {WRITE_COUNT}')
