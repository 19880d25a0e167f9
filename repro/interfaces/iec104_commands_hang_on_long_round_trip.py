#!/usr/bin/python3
"""An IEC 104 master with the standard's timeouts reaches a controller over a lossless path with a round trip of 1.2 s.

It interrogates the station, and proposes 50,000 kW. Expected: a confirmation within t1=15 s, and that output.
--control has a round trip of 0.6 s. --round-trip-ms=N sets another one.
"""
import socket
import time

from harness.cluster import Cluster
from harness.iec104 import START_BYTE, STARTDT_ACT, STARTDT_CON, TESTFR_ACT, IEC104Master, encode_command, encode_setpoint
from harness.reflector import LOCAL_HOST, PEER_HOST, start_reflector
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import IEC104_PORT

ROUND_TRIP_S = get_option('round-trip-ms', 600 if IS_CONTROL else 1200) / 1000
T1_S, PROPOSAL_KW = 15, 50000
INTERROGATION_TYPE, SETPOINT_TYPE, ACTIVATION_CONFIRMATION, ACTIVATION_TERMINATION = 100, 50, 7, 10


class RemoteMaster(IEC104Master):
    def __init__(self) -> None:
        self.socket = socket.create_connection((PEER_HOST, IEC104_PORT), T1_S)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send_count, self.receive_count, self.buffer, self.points, self.test_frame_count = 0, 0, b'', {}, 0
        self.socket.sendall(bytes([START_BYTE, 4, STARTDT_ACT, 0, 0, 0]))
        while self.receive_frame(T1_S)[2] != STARTDT_CON:
            pass

    def wait_for_reply(self, type_id: int, cause: int, timeout_s: float) -> str:
        start = time.time()
        try:
            while time.time() < start + timeout_s:
                frame = self.receive_frame(timeout_s)
                self.test_frame_count += frame[2] == TESTFR_ACT
                if frame[2] & 1 == 0 and frame[6] == type_id and frame[8] == cause:
                    return f'positive reply after {time.time() - start:.1f} s'
        except OSError as error:
            return f'{error!r} after {time.time() - start:.1f} s'
        return f'no reply after {timeout_s} s'


start_reflector(ROUND_TRIP_S)
cluster = Cluster(5, 1)
cluster.start_nodes([0], flags=['--iec104-listen', f'{LOCAL_HOST}:{IEC104_PORT}', '--iec104-allow', PEER_HOST])
cluster.start_nodes(cluster.list_others([0]))
cluster.wait_for_output(0)
master = RemoteMaster()
master.send_asdu(encode_command(INTERROGATION_TYPE, 0, bytes([20])))
result = master.wait_for_reply(INTERROGATION_TYPE, ACTIVATION_TERMINATION, T1_S)
assert result.startswith('positive'), f'interrogation: {result}, expected a positive reply'
master.send_asdu(encode_setpoint(PROPOSAL_KW))
result = master.wait_for_reply(SETPOINT_TYPE, ACTIVATION_CONFIRMATION, 2 * T1_S)
time.sleep(1)
output_kw = cluster.http.get_output_kw(1)
report_result(output_kw != PROPOSAL_KW, f'round_trip_s={ROUND_TRIP_S}: expected a confirmation and {PROPOSAL_KW} kW, '
                                        f'got {result}, {master.test_frame_count} test frames and {output_kw} kW')
