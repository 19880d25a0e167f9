#!/usr/bin/python3
"""An IEC 104 master with the default k=12 and w=8 repeats its setpoint of 0 kW every 10 ms, and reads its socket every 100 ms.
Another site raises the output in steps. Expected: object 1000 reports each within 3 s, because the window opens ten times per second.
The control repeats the setpoint every 100 ms."""
import struct
import time

from harness.cluster import Cluster
from harness.iec104 import IEC104Master, encode_setpoint
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import start_thread

WINDOW_K, ACKNOWLEDGEMENT_W, READ_INTERVAL_S, COMMAND_INTERVAL_S = 12, 8, 0.1, 0.1 if IS_CONTROL else 0.01
cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)


class CyclicMaster(IEC104Master):
    """Sends setpoints without waiting for their confirmations, within its window k."""

    def run_cycles(self):
        self.is_running, self.confirmation_count, peer_acknowledged, own_acknowledged = True, 0, self.send_count, self.receive_count
        next_read = next_command = time.time()
        self.socket.setblocking(False)
        while self.is_running:
            time.sleep(0.002)
            if time.time() >= next_read:
                next_read += READ_INTERVAL_S
                try:
                    self.buffer += self.socket.recv(65536)
                except BlockingIOError:
                    pass
                while len(self.buffer) >= 2 and len(self.buffer) >= 2 + self.buffer[1]:
                    frame, self.buffer = self.buffer[:2 + self.buffer[1]], self.buffer[2 + self.buffer[1]:]
                    if frame[2] & 3 != 3:
                        peer_acknowledged = struct.unpack('<H', frame[4:6])[0] // 2
                    if frame[2] & 1 == 0:
                        self.receive_count += 1
                        self.confirmation_count += frame[6] == 50 and frame[8] == 7
                        if frame[6] == 36 and frame[12:15] == (1000).to_bytes(3, 'little'):
                            self.points[1000] = struct.unpack('<fB', frame[15:20])
            if time.time() >= next_command and self.send_count - peer_acknowledged < WINDOW_K:
                next_command, own_acknowledged = time.time() + COMMAND_INTERVAL_S, self.receive_count
                self.send_asdu(encode_setpoint(0))
            elif self.receive_count - own_acknowledged >= ACKNOWLEDGEMENT_W:
                own_acknowledged = self.receive_count
                self.socket.sendall(struct.pack('<BBHH', 0x68, 4, 1, self.receive_count * 2))


master = CyclicMaster(4)
# The usual start of a session: a clock synchronization (one reply) and a station interrogation (four).
master.send_command(103, 0, bytes([0, 0, 0, 0, 1, 1, 27]))
assert master.send_command(100, 0, b'\x14'), 'the interrogation was refused'
while master.receive_frame()[6] != 100:
    pass
master_thread = start_thread(master.run_cycles)
time.sleep(3)
for expected_kw in range(10000, 90000, 10000):
    assert cluster.http.put_proposal(0, expected_kw).status == 200, f'the proposal of {expected_kw} kW was refused'
    cluster.wait_for_output(expected_kw)
    start, start_count = time.time(), master.confirmation_count
    while master.points[1000][0] != expected_kw and time.time() < start + 30:
        time.sleep(0.05)
    delay_s, (kilowatts, quality) = time.time() - start, master.points[1000]
    assert master_thread.is_alive(), 'the connection of the master failed'
    print(f'delay_s={delay_s:.1f}; Modbus output of the same controller: {cluster.modbus.read_output(4)}; setpoints confirmed meanwhile: {master.confirmation_count - start_count}')
    if delay_s > 3:
        break
    time.sleep(1)
report_result(delay_s > 3, f'object 1000: expected {expected_kw} kW within 3 s, got {kilowatts:.0f} kW with quality=0x{quality:02x} after {delay_s:.1f} s')
