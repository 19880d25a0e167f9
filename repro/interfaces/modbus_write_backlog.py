#!/usr/bin/python3
"""No fault. A Modbus master writes a measured value, which differs each time, once per slot on one connection, and matches the replies
by transaction ID. After 15 s the value rises from about 1,000 to about 80,000 kW.
Expected: the rise is shed within 2 s (G15: 250 to 500 ms), as under bdbd3e2. The control writes once a second."""
import socket
import struct
import threading
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, MODBUS_PORT
from harness.timing import start_thread, wait_until

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
time.sleep(3)
connection = socket.create_connection(('127.0.0.1', MODBUS_PORT))
connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
base_kilowatts, rise_times, functions = 1000, [], []


def write_values():
    for transaction_id in range(1, 60000):
        kilowatts = base_kilowatts + transaction_id % 7
        connection.sendall(struct.pack('>HHHBBHHBI', transaction_id, 0, 11, 1, 16, 0, 2, 4, kilowatts))
        if kilowatts >= 80000:
            rise_times.append(time.time())
        time.sleep(1 if IS_CONTROL else 0.25)


def read_replies():
    stream = connection.makefile('rb')
    while header := stream.read(7):
        functions.append(stream.read(header[5] - 1)[0])


threading.excepthook = lambda _: None  # The connection fails when the cluster is removed.
start_thread(write_values)
start_thread(read_replies)
time.sleep(15)
base_kilowatts = 80000
wait_until(lambda: (cluster.modbus.read_output(5) or [0])[0] >= 80000, 60)
delay_s = time.time() - rise_times[0]
report_result(delay_s > 2, f'delay of the rise: expected at most 2 s, got {delay_s:.1f} s; {len(functions)} replies, {len(functions) - functions.count(16)} exceptions')
