#!/usr/bin/python3
# Expected failure: N292
"""One of a site's three replicas is dead. The link to a second one loses its datagrams for 1.3 s after each write.
Expected (docs/api.md#proposals): three of the four members run, so the write is confirmed within 3 s.
The control has no dead replica."""
from harness import *

SITE, DEAD_REPLICA, LOSSY_REPLICA = 5, 8, 7  # The replicas of SITE are 8, 4 and 7.


def drop_for_interval():
    cluster.drop_datagrams([SITE], [LOSSY_REPLICA])
    time.sleep(1.3)
    cluster.clear_rules()


cluster = Cluster(12, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
if not IS_CONTROL:
    cluster.kill_nodes([DEAD_REPLICA])
replies = []
for kilowatts in range(1000, 5000, 1000):
    time.sleep(3)
    sleep_until_offset(150)
    thread, start = start_thread(drop_for_interval), time.time()
    replies.append((cluster.put_proposal(SITE, kilowatts)[0], round(time.time() - start, 2)))
    thread.join()
report_result(any(status != 200 for status, _ in replies), f'expected 200 for each write; got (status, seconds)={replies}')
