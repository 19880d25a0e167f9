#!/usr/bin/python3
"""30 sites on 512 kbit/s write distinct values at once. One later lowers its hold to 10 kW, gets HTTP 200, and crashes 15 s after that.
Expected (docs/policy.md#holds): the output is 10 kW once the others have written 0 kW. --control declares 1,000 kbit/s."""
import time

from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL
from harness.timing import run_in_parallel, start_thread

cluster = start_policy_cluster(30, 3, init_flags=['--rate-kbit-s', '1000' if IS_CONTROL else '512'])
site, others = cluster.ids[-1], cluster.ids[:-1]
writer = start_thread(cluster.http.put_proposal, site, 20000)
run_in_parallel(lambda i: cluster.modbus.write_confirmed_proposal(i, 90000 - 1000 * i, timeout_s=20), others)
writer.join()
time.sleep(8)
cluster.http.put_confirmed_proposal(site, 10)
time.sleep(15)
cluster.kill_nodes([site])
time.sleep(3)
run_in_parallel(lambda i: cluster.modbus.write_confirmed_proposal(i, 0, timeout_s=20), others)
time.sleep(4)
report_output(cluster, 0, 10)
