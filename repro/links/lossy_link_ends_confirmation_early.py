#!/usr/bin/python3
"""One site is dead. The path from a writing site to a third one loses its datagrams for 1.3 s after each write.
Expected (N292): each write is confirmed. The control has no dead site."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import sleep_until_offset, start_thread

SITE, DEAD_SITE, LOSSY_SITE = 5, 8, 7


def drop_for_interval():
    firewall.drop_datagrams([SITE], [LOSSY_SITE])
    time.sleep(1.3)
    firewall.clear_rules()


cluster = Cluster(12, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
time.sleep(3)
if not IS_CONTROL:
    cluster.kill_nodes([DEAD_SITE])
replies = []
for kilowatts in range(1000, 5000, 1000):
    time.sleep(3)
    sleep_until_offset(150)
    thread, start = start_thread(drop_for_interval), time.time()
    replies.append((cluster.http.put_proposal(SITE, kilowatts).status, round(time.time() - start, 2)))
    thread.join()
report_result(any(status != 200 for status, _ in replies), f'expected 200 for each write; got (status, seconds)={replies}')
