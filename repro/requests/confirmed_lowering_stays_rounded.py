#!/usr/bin/python3
"""30 sites on 512 kbit/s write distinct values at once. One later lowers its hold to 10 kW, gets HTTP 200, and crashes 15 s after that.
Expected (docs/policy.md#holds): the output is 10 kW once the others have written 0 kW. --control declares 1,000 kbit/s."""
from hold_cluster import *

cluster = HoldCluster(30, 3, init_flags=['--rate-kbit-s', '1000' if IS_CONTROL else '512'])
site, others = cluster.ids[-1], cluster.ids[:-1]
writer = start_thread(cluster.put_proposal, site, 20000)
run_in_parallel(lambda i: cluster.write_modbus(i, 90000 - 1000 * i), others)
writer.join()
time.sleep(8)
wait_until(lambda: cluster.put_proposal(site, 10)[0] == 200)
time.sleep(15)
cluster.kill_nodes([site])
time.sleep(3)
run_in_parallel(lambda i: cluster.write_modbus(i, 0), others)
time.sleep(4)
cluster.report_output(10)
