"""A lossless path with a long round trip between a client and a server of one host."""
import collections
import fcntl
import os
import select
import struct
import time

from harness.links import IFF_TUN_NO_PI, TUNSETIFF
from harness.script import run_program
from harness.timing import start_thread

# A server listens on LOCAL_HOST. Its client connects to PEER_HOST, which is also the address that the server sees.
LOCAL_HOST, PEER_HOST = '10.9.0.1', '10.9.0.2'


def reflect_packets(tunnel: int, delay_s: float) -> None:
    """Return each IPv4 packet after delay_s, with exchanged addresses, which keeps its checksums."""
    queue: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        if select.select([tunnel], [], [], max(0, queue[0][0] - time.time()) if queue else 1)[0]:
            packet = os.read(tunnel, 2048)
            if packet[0] == 0x45:
                queue.append((time.time() + delay_s, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while queue and queue[0][0] <= time.time():
            os.write(tunnel, queue.popleft()[1])


def start_reflector(round_trip_s: float) -> None:
    tunnel = os.open('/dev/net/tun', os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack('16sH', b'wan0', IFF_TUN_NO_PI))
    run_program('ip', 'address', 'add', f'{LOCAL_HOST}/24', 'dev', 'wan0')
    run_program('ip', 'link', 'set', 'wan0', 'up')
    start_thread(reflect_packets, tunnel, round_trip_s / 2)
