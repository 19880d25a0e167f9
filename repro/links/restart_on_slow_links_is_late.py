#!/usr/bin/python3
# Expected failure: N1181 (intermittent)
"""On links with a declared and real delay of 90 ms, and 256 kbit/s, a site gets SIGTERM and restarts with its disk after 5 s.

Expected (T1): it is live within 2 s plus 250 ms per slot of action delay beyond 1. --control uses the reference link.
"""
import signal
import time

from harness import links
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

SITE, SIZE = 1, 4
DELAY_MS, RATE_KBIT_S = (5, 1000) if IS_CONTROL else (90, 256)
network = links.Network()
network.set_rules([] if IS_CONTROL else [links.LinkRule(delay_ms=DELAY_MS - 2, rate_kbit_s=RATE_KBIT_S)])
cluster = Cluster(SIZE, 1, ['--delay-ms', DELAY_MS, '--rate-kbit-s', RATE_KBIT_S, '--depth', 3])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0, timeout_s=30)
time.sleep(3)
cluster.kill_nodes([SITE], signal.SIGTERM)
time.sleep(5)
start_time, action_delay_slots = time.time(), 1
cluster.start_nodes([SITE])
while not cluster.http.get_status(SITE).get('live') and time.time() < start_time + 20:
    action_delay_slots = max(action_delay_slots, cluster.http.get_status(0)['action_delay_slots'])
    time.sleep(0.05)
elapsed_s, limit_s = time.time() - start_time, 2 + 0.25 * (action_delay_slots - 1)
report_result(elapsed_s > limit_s, f'action_delay_slots={action_delay_slots}: expected live within {limit_s} s, got {elapsed_s:.2f} s')
