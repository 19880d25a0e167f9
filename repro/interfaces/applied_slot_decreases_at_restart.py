#!/usr/bin/python3
# Expected failure: FI7 (intermittent)
"""The output is 5,000 kW for 10 s. One site gets SIGKILL, and restarts with its disk while it is partitioned from the others.
Expected: output.slot is not below the last one that the site has shown.

--control omits the restart.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import wait_until

SITE = 4

cluster = Cluster(5, 1, clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, 5000)
cluster.wait_for_output(5000)
time.sleep(10)
before = cluster.http.get_json(SITE, '/v1/output')['output']
if not IS_CONTROL:
    cluster.kill_nodes([SITE])
firewall.isolate_nodes([SITE])
if not IS_CONTROL:
    cluster.start_nodes([SITE])
wait_until(lambda: cluster.http.get_output(SITE))
after = cluster.http.get_json(SITE, '/v1/output')['output']
report_result(after['slot'] < before['slot'],
              f'expected output.slot of at least {before["slot"]} (age_ms={before["age_ms"]}), got {after["slot"]} (age_ms={after["age_ms"]})')
