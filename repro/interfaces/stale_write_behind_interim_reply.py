#!/usr/bin/python3
"""A source's write of 0 kW is held up for 3 s by packet loss, on a connection that stays open. The source writes 5,000 kW on a new one.
HTTP: the old request has "Expect: 100-continue". IEC 104: the old command directly follows STARTDT act.
Expected: the retransmitted write is refused (docs/wiring.md#delayed-writes). The control omits the header, and waits for STARTDT con."""
import json
import re
import socket
import struct
import time

from harness import firewall
from harness.cluster import Cluster
from harness.iec104 import IEC104Master
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, API_PORT, IEC104_PORT

SOURCE_ADDRESS = ('127.0.0.9', 0)
cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)


def encode_put(kilowatts, header=''):
    body = json.dumps({'setpoint_kw': kilowatts, 'slot_count': 10000})
    return f'PUT /v1/proposal HTTP/1.1\r\nHost: 127.0.0.1\r\n{header}Content-Length: {len(body)}\r\n\r\n'.encode(), body.encode()


def drop_segments(connection):
    firewall.add_rules(f'tcp sport {connection.getsockname()[1]} drop')


def read_output_after_retransmission():
    cluster.wait_for_output(5000)
    firewall.clear_rules()
    time.sleep(8)
    return cluster.modbus.read_output(1).kilowatts


old = socket.create_connection(('127.0.0.1', API_PORT), 2, SOURCE_ADDRESS)
old.sendall(b''.join(encode_put(5000)))
old.recv(4096)
time.sleep(1)
drop_segments(old)
head, body = encode_put(0, '' if IS_CONTROL else 'Expect: 100-continue\r\n')
old.sendall(head)
time.sleep(0.35)  # RFC 9110, section 10.1.1: a client does not wait indefinitely for the interim reply.
old.sendall(body)
time.sleep(2)
new = socket.create_connection(('127.0.0.1', API_PORT), 2, SOURCE_ADDRESS)
new.sendall(b''.join(encode_put(5000)))
assert b' 200 ' in new.recv(4096), 'the HTTP proposal of 5000 kW was refused'
outputs = {'http': read_output_after_retransmission()}
print('replies to the old request:', re.findall(rb'HTTP/1.1 (\d+)', old.recv(4096)))
cluster.cli.run_with_address(0, 'release')
cluster.wait_for_output(0)

old = socket.create_connection(('127.0.0.1', IEC104_PORT), 2, SOURCE_ADDRESS)
start_frame = bytes([0x68, 4, 0x07, 0, 0, 0])
if IS_CONTROL:
    old.sendall(start_frame)
    old.recv(6)
drop_segments(old)
old.sendall((b'' if IS_CONTROL else start_frame) + struct.pack('<BBHHBBBBHHBfB', 0x68, 18, 0, 0, 50, 1, 6, 0, 1, 2000, 0, 0.0, 0))
time.sleep(2)
master = IEC104Master(0, SOURCE_ADDRESS[0])
assert master.send_setpoint(5000), 'the IEC 104 proposal of 5000 kW was refused'
outputs['iec104'] = read_output_after_retransmission()
report_result(set(outputs.values()) != {5000}, f'output after the retransmission: expected 5000 kW, got {outputs}')
