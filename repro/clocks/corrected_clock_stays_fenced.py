#!/usr/bin/python3
"""Links are declared with 50 ms. One site's has 45 ms up and 5 ms down. The site starts with its clock 45 ms ahead, which its
bound allows, and NTP then steps the clock to the exact time. Expected: the site is armed again within 45 s.

--control gives the link 25 ms in each direction.
"""
import os
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import measure_wait

network = Network()
cluster = Cluster(7, 1, ['--delay-ms', 50], clients=HTTP_ONLY_SHORT_TIMEOUT)
site = cluster.list_others(cluster.committee)[-1]
network.set_rules([LinkRule(senders={site}, delay_ms=25 if IS_CONTROL else 45), LinkRule(receivers={site}, delay_ms=25 if IS_CONTROL else 5)])
cluster.start_nodes(cluster.list_others([site]))
cluster.start_nodes([site], clock_offset_s=0.045)
cluster.wait_for_output(0, cluster.list_others([site]))
time.sleep(5)
cluster.set_clock_offset(site, 0)
time.sleep(1)
elapsed_s = measure_wait(lambda: cluster.http.get_status(site).get('armed'), int(os.environ.get('TIMEOUT_S', 45)))
report_result(elapsed_s is None, f'expected a site with an exact clock to be armed within 45 s; got elapsed_s={elapsed_s} reason={cluster.http.get_status(site).get("reason")!r}')
