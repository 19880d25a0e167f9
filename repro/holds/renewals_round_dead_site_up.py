#!/usr/bin/python3
"""Eight sites renew constant HTTP proposals every second. The site with 8,000 kW crashes, and the only higher proposal, of 90,000 kW, ends.
Expected (docs/policy.md#absent-and-restarted-sites): the output falls to 8,000 kW. --control has four such sites."""
import time

from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL
from harness.timing import start_thread

cluster = start_policy_cluster(9, 2)
renewing = {1, 2, 3, 8} if IS_CONTROL else set(range(1, 9))


def renew_proposal(i):
    while i in renewing:
        cluster.http.put_proposal(i, 90000 if i == 1 else 1000 * i, 14400)
        time.sleep(1 - time.time() % 1)


for i in list(renewing):
    start_thread(renew_proposal, i)
time.sleep(10.4 - time.time() % 1)
cluster.kill_nodes([8])
time.sleep(2)
renewing.discard(1)
time.sleep(2)
assert cluster.http.put_proposal(1, 0).status == 200
time.sleep(3)
report_output(cluster, 0, 8000)
