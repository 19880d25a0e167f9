#!/usr/bin/python3
"""The LAN drops a client's segments. The client writes 80,000 kW, times out after 1 s and closes, as docs/wiring.md requires.
An operator then runs `release`. The LAN recovers, and TCP retransmits the write. No segment is lost after the repair.
Expected on Modbus, IEC 104 and HTTP: the write is refused because its client has closed (F10), and the output stays 0 kW.
The control delays the write by pausing the controller instead, so that the FIN arrives before the write is handled."""
import json
import signal
import socket
import struct
import time

from harness import firewall
from harness.cluster import Cluster
from harness.iec104 import IEC104Master, encode_setpoint
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, API_PORT, MODBUS_PORT

SOURCE_HOST, SITE, OBSERVER, KILOWATTS = '127.0.0.9', 4, 0, 80000
cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)


def encode_modbus_write(kilowatts):
    return struct.pack('>HHHBBHHBI', 1, 0, 11, 1, 16, 0, 2, 4, kilowatts)


def encode_http_write(kilowatts):
    body = json.dumps({'setpoint_kw': kilowatts, 'slot_count': 10000})
    return f'PUT /v1/proposal HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}'.encode()


def open_client(protocol):
    """Return a connection on which 0 kW was written three times, and a function that sends a write of KILOWATTS."""
    if protocol == 'iec104':
        master = IEC104Master(SITE, SOURCE_HOST)
        for _ in range(3):
            assert master.send_setpoint(0), 'the IEC 104 proposal of 0 kW was refused'
        while master.receive_frame()[8] != 10:
            pass

        def send_write():
            master.send_asdu(encode_setpoint(KILOWATTS))
        return master.socket, send_write
    port, encode_write = (MODBUS_PORT, encode_modbus_write) if protocol == 'modbus' else (API_PORT, encode_http_write)
    connection = socket.create_connection(('127.0.0.1', port + SITE), 2, (SOURCE_HOST, 0))
    for _ in range(3):
        connection.sendall(encode_write(0))
        reply = connection.recv(4096)
        assert reply[7] == 16 or b' 200 ' in reply, f'the {protocol} proposal of 0 kW was refused: reply={reply}'
    return connection, lambda: connection.sendall(encode_write(KILOWATTS))


outputs = {}
for protocol in ('modbus', 'iec104', 'http'):
    connection, send_write = open_client(protocol)
    time.sleep(0.1)
    if IS_CONTROL:
        cluster.signal_nodes([SITE], signal.SIGSTOP)
    else:
        firewall.add_rules(f'ip saddr {SOURCE_HOST} drop')
    send_write()
    time.sleep(1)
    connection.close()
    time.sleep(1)
    cluster.cli.run_with_address(OBSERVER, 'release')
    assert cluster.modbus.read_output(OBSERVER).kilowatts == 0, 'the write of 80000 kW ran before the repair'
    firewall.clear_rules()
    cluster.signal_nodes([SITE], signal.SIGCONT)
    time.sleep(6)
    outputs[protocol] = cluster.modbus.read_output(OBSERVER).kilowatts
    print(f'{protocol}: output={cluster.modbus.read_output(OBSERVER)} holds={cluster.http.list_holds(OBSERVER)}')
    cluster.cli.run_with_address(OBSERVER, 'release')
    cluster.wait_for_output(0)
report_result(any(outputs.values()), f'output after the retransmission: expected 0 kW, got {outputs}')
