#!/usr/bin/python3
"""One site is dead. The path from a writing site to a third one loses its datagrams for 1.3 s after each write.
Expected (N292): each write is confirmed. The control has no dead site."""
from harness import *

SITE, DEAD_SITE, LOSSY_SITE = 5, 8, 7


def drop_for_interval():
    cluster.drop_datagrams([SITE], [LOSSY_SITE])
    time.sleep(1.3)
    cluster.clear_rules()


cluster = Cluster(12, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
if not IS_CONTROL:
    cluster.kill_nodes([DEAD_SITE])
replies = []
for kilowatts in range(1000, 5000, 1000):
    time.sleep(3)
    sleep_until_offset(150)
    thread, start = start_thread(drop_for_interval), time.time()
    replies.append((cluster.put_proposal(SITE, kilowatts)[0], round(time.time() - start, 2)))
    thread.join()
report_result(any(status != 200 for status, _ in replies), f'expected 200 for each write; got (status, seconds)={replies}')
