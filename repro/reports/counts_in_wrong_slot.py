#!/usr/bin/python3
"""Controllers are paused for 230 ms in turn, so that they send shortly before a slot boundary. A packet socket counts the datagrams by their own timestamps.
Expected (G10; "a datagram belongs to the slot in which it was sent"): each complete total equals that count. --control omits the pauses."""
import collections
import signal
import socket
import struct
import time

from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, sleep_until_offset, start_thread

SO_TIMESTAMPNS, SO_RCVBUFFORCE = 35, 33
capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 26)
try:
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
except PermissionError:
    pass
capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
capture.bind(('lo', 0x0800))
# A datagram is certain in a slot if both its timestamp and the kernel's are in that slot, and possible if either is.
certain_counts, possible_counts = collections.Counter(), collections.Counter()


def count_datagrams():
    while True:
        packet, ancillary, _, _ = capture.recvmsg(64, 64)
        if packet[9] != socket.IPPROTO_UDP:
            continue
        seconds, nanoseconds = struct.unpack('ll', ancillary[0][2])
        kernel_ms, stamp_ms = seconds * 1000 + nanoseconds // 1000000, int.from_bytes(packet[31:37], 'big')
        if abs(stamp_ms - kernel_ms) > 30000:
            stamp_ms = kernel_ms + (int.from_bytes(packet[31:33], 'big') - kernel_ms + 32768) % 65536 - 32768
        slots = {stamp_ms // 250, kernel_ms // 250}
        possible_counts.update(slots)
        certain_counts.update(slots if len(slots) == 1 else [])


start_thread(count_datagrams)
cluster = Cluster(16, 4)
cluster.start_and_wait_for_output(0)
require_success(cluster.http.put_proposal(0, 50000))
time.sleep(3)
first_slot = get_slot()
for index in range(30):
    sleep_until_offset(10)
    paused = [] if IS_CONTROL else [(4 * index + offset) % 16 for offset in range(4)]
    cluster.signal_nodes(paused, signal.SIGSTOP)
    time.sleep(0.23)
    cluster.signal_nodes(paused, signal.SIGCONT)
    time.sleep(0.6)
last_slot = get_slot()
time.sleep(2)
dropped_count = struct.unpack('II', capture.getsockopt(263, 6, 8))[1]
assert dropped_count == 0, f'the packet socket dropped {dropped_count} packets, expected 0'
totals = {row['slot']: row['counts']['datagrams'] for row in cluster.http.list_slots(0, first_slot, last_slot) if row['counts']['complete']}
assert len(totals) > 30, f'{len(totals)} slots have complete counts, expected more than 30'
errors = [(slot - first_slot, total, certain_counts[slot], possible_counts[slot]) for slot, total in totals.items() if not certain_counts[slot] <= total <= possible_counts[slot]]
print(f'(slot, reported, sent at least, sent at most): {errors[:8]}')
report_result(bool(errors), f'wrong_total_count={len(errors)} of {len(totals)} complete totals (expected 0)')
