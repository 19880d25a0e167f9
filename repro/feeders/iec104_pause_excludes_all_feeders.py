#!/usr/bin/python3
"""A site has 8 feeders of 5 MW in priority 1, behind an IEC 104 gateway. Two other sites have 10 MW in priority 2.
The gateway stops data transfer for 3 s while 5 MW are ordered. It then works, and reports every 2 s. The order rises to 30 MW.

Expected: 30 MW are off within 30 s. With --control, the gateway does not stop.
With --window=1, it sends no STOPDT, but stalls for those 3 s during a cyclic report, so that the controller's window is full.
"""
import contextlib
import struct
import time

from harness.grid import COMMAND_NAMES, Feeder, Grid
from harness.iec104 import START_BYTE, STARTDT_ACT, IEC104Master, encode_command
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import ClientSettings
from harness.timing import poll_until, start_thread, wait_until

SITE, ORDER_KW, STOPDT_ACT, STALL_S = 4, 30_000, 0x13, 3
OBJECT_SIZES_BY_TYPE = {3: 4, 31: 11}
feeders = [Feeder(SITE, 5000, 1) for _ in range(8)]
grid = Grid(5, 1, feeders + [Feeder(site, 5000, 2) for site in range(2)], clients=ClientSettings(has_iec104=True))
grid.sites_without_modbus.add(SITE)
stall_requests = []


class Gateway(IEC104Master):
    def store_points(self, frame: bytes) -> None:
        if frame[6] in OBJECT_SIZES_BY_TYPE:
            for offset in range(12, len(frame), OBJECT_SIZES_BY_TYPE[frame[6]]):
                feeders[int.from_bytes(frame[offset:offset + 3], 'little') - 3000].command = COMMAND_NAMES[frame[offset + 3] & 3]

    def receive_frames(self, timeout_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            while True:
                self.receive_frame(timeout_s)

    def send_reading(self, feeder: Feeder) -> None:
        self.send_asdu(encode_command(46, 7000 + feeder.point, bytes([1 if feeder.is_open else 2])))
        self.send_asdu(encode_command(50, 6000 + feeder.point, struct.pack('<fB', 0 if feeder.is_open else feeder.load_kw, 0)))

    def stall_transfer(self) -> None:
        if get_option('window', 0):
            for feeder in feeders[:6]:
                self.send_reading(feeder)
            stall_requests.clear()
            time.sleep(STALL_S)
        else:
            self.socket.sendall(bytes([START_BYTE, 4, STOPDT_ACT, 0, 0, 0]))
            stall_requests.clear()
            self.receive_frames(STALL_S)
            self.socket.sendall(bytes([START_BYTE, 4, STARTDT_ACT, 0, 0, 0]))
        self.receive_frames(0.2)

    def run_cycles(self) -> None:
        self.send_command(100, 0, bytes([20]))
        reported: dict[Feeder, tuple[bool, float]] = {}
        while True:
            self.receive_frames(0.03)
            if stall_requests:
                self.stall_transfer()
            for feeder in feeders:
                feeder.operate_breaker()
                if reported.get(feeder) != (state := (feeder.is_open, time.time() // 2)):
                    reported[feeder] = state
                    self.send_reading(feeder)
                    self.receive_frames(0.01)


def run_gateway() -> None:
    with contextlib.suppress(ConnectionError):
        Gateway(SITE).run_cycles()


grid.start_cluster()
start_thread(run_gateway)
time.sleep(12)
stall_requests += [] if IS_CONTROL else [True]
wait_until(lambda: not stall_requests)
grid.send_order(5000)
time.sleep(STALL_S + 5)
grid.send_order(ORDER_KW)
is_shed = poll_until(lambda: grid.sum_off_kw() >= ORDER_KW, 30)
report_result(not is_shed, f'expected {ORDER_KW} kW off, got {grid.format_state()}')
