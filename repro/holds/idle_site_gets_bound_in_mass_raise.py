#!/usr/bin/python3
"""40 sites have declared links of 512 kbit/s. A site that has never had a proposal crashes. In the next slot, 20 other
sites request 60,000 kW. After 5 s, all of them write 0 kW.
Expected: the output falls to 0 kW within 15 s, because a site that left without a hold delays nothing.
--control crashes the site 4 s before the requests."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, run_in_parallel, sleep_until_offset

cluster = Cluster(40, 2, ['--rate-kbit-s', 512])
requesting_sites = cluster.ids[::2]
idle_site = cluster.list_others(requesting_sites + cluster.committee)[-2]
cluster.start_and_wait_for_output(0)
time.sleep(5)
sleep_until_offset(60)
cluster.kill_nodes([idle_site])
if IS_CONTROL:
    time.sleep(4)
    sleep_until_offset(60)
run_in_parallel(lambda i: cluster.modbus.write_confirmed_proposal(i, 60000), requesting_sites)
cluster.wait_for_output(60000)
time.sleep(5)
for i in requesting_sites:
    cluster.modbus.write_confirmed_proposal(i, 0)
is_restored = poll_until(lambda: cluster.has_output(0), 15)
report_result(not is_restored, f'idle_site={idle_site}: expected 0 kW, got {cluster.http.format_status(0)}')
