#!/usr/bin/python3
"""A minority of the acceptors is 11 ms ahead, and the majority is exact. A site outside the committee is 9 ms behind. Nobody is down, and the links are fast.

Expected (G23: "A clock within 12 ms is not fenced while its link is as scheduled and a majority with such clocks is reachable"): the site's clock is verified.
--control: all acceptors are exact.
"""
import os
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import wait_until

cluster = Cluster(16, 4, clients=HTTP_ONLY_SHORT_TIMEOUT)
site, minority = cluster.list_others(cluster.committee)[-1], cluster.committee[1::2]
cluster.start_nodes(minority, clock_offset_s=0 if IS_CONTROL else 0.011)
cluster.start_nodes(cluster.list_others(minority + [site]))
cluster.wait_for_output(0)
cluster.start_nodes([site], clock_offset_s=-0.009)
wait_until(lambda: cluster.http.get_status(site), 30, 0.1)
time.sleep(3)
statuses = []
for _ in range(int(os.environ.get('READ_COUNT', 24))):
    statuses.append(cluster.http.get_status(site))
    time.sleep(0.5)
reasons = [status['reason'] for status in statuses if not status['clock_verified']]
report_result(len(reasons) > len(statuses) / 4, f'expected a verified clock at offset_ms=-9; got unverified_count={len(reasons)} of {len(statuses)} reads, reason={reasons[-1:]}')
