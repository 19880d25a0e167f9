#!/usr/bin/python3
"""A fault-free cluster of 7 on 64 kbit/s links that are declared as such. Expected: each complete count equals the number
of datagrams that the kernel saw leave in that slot. A send can race with a boundary, so a tenth of the slots may differ.

--control uses the reference link.
"""
import collections
import os
import socket
import struct
import time

from harness.cluster import Cluster
from harness.links import TUNNEL_NAME, LinkRule, Network
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import get_slot, start_thread

SO_TIMESTAMPNS, ETH_P_ALL = 35, 3
rate_kbit_s = 1000 if IS_CONTROL else int(os.environ.get('RATE_KBIT_S', 64))
network = Network()
network.set_rules([LinkRule(rate_kbit_s=rate_kbit_s), LinkRule(delay_ms=4), LinkRule(rate_kbit_s=rate_kbit_s, is_ingress=True)])
capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
capture.bind((TUNNEL_NAME, ETH_P_ALL))
capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
sent_counts = collections.Counter()


def count_datagrams():
    for _ in range(1000000):
        packet, ancillary, _, address = capture.recvmsg(2048, 64)
        if address[2] == socket.PACKET_OUTGOING and packet[0] == 0x45:
            seconds, nanoseconds = struct.unpack('qq', ancillary[0][2])
            sent_counts[4 * seconds + nanoseconds // 250000000] += 1


start_thread(count_datagrams)
cluster = Cluster(7, 1, ['--rate-kbit-s', rate_kbit_s], clients=HTTP_ONLY_SHORT_TIMEOUT)
cluster.start_and_wait_for_output(0)
time.sleep(4)
first = get_slot()
time.sleep(20)
last = get_slot()
time.sleep(5)
differences = [slot['counts']['datagrams'] - sent_counts[slot['slot']] for slot in cluster.http.list_slots(0, first, last) if slot['counts']['complete']]
assert len(differences) >= 40, f'complete_count={len(differences)}, expected at least 40'
wrong_count = sum(difference != 0 for difference in differences)
print(f'reported minus sent: {differences}')
report_result(wrong_count > len(differences) / 10, f'expected exact counts; got {wrong_count} wrong of {len(differences)} complete ones, '
              f'by up to {max(map(abs, differences))} of about {sent_counts[last]} datagrams')
