#!/usr/bin/python3
"""One site's uplink has 120 ms of undeclared delay, and its downlink none. All clocks are exact. The site restarts.
Expected: it is armed once the roster records the slowdown.

--control delays both directions by 120 ms, which is the worse link. --no-restart waits for the old clock frame to expire instead (130 s).
"""
import sys
import time

from harness.cluster import Cluster
from harness.links import Network, build_link_rules
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT

network = Network()
cluster = Cluster(10, 2, clients=HTTP_ONLY_SHORT_TIMEOUT)
cluster.start_and_wait_for_output(0)
site = cluster.list_others(cluster.committee)[-1]
network.set_rules(build_link_rules([site], delay_ms=120)[:2 if IS_CONTROL else 1])
time.sleep(95 if '--no-restart' in sys.argv else 5)
if '--no-restart' not in sys.argv:
    cluster.kill_nodes([site])
    cluster.start_nodes([site])
time.sleep(25)
samples = []
for _ in range(50):
    samples.append(cluster.http.get_status(site))
    time.sleep(0.2)
armed_count, status = sum(sample['armed'] for sample in samples), samples[-1]
report_result(armed_count < 25, f'expected an armed site; got armed in {armed_count} of 50 samples, scheduled_delay_ms={status["link"]["scheduled"]["delay_ms"]} '
              f'unlisted={status["unlisted"]} reason={status.get("reason")!r}')
