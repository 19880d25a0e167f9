#!/usr/bin/python3
"""A master raises its hold by 10,000 kW every second, up to 80,000 kW. One second after all sites have applied that, all
lose power. The acceptors' disks are replaced, sites 5 and 6 keep theirs, and the operator runs `resume`.
Expected: the output is 80,000 kW, which both surviving sites had applied.
--control writes only the last value."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result

cluster = Cluster(7, 1)
survivors = cluster.list_others(cluster.committee)
for i in survivors:
    cluster.disks.mount_ext4(i)
cluster.start_and_wait_for_output(0)
# Sites 5 and 6 sync 1.4 and 1.6 s after each multiple of 5 s. The last rise is at 3 s, and the power cut before 5 s.
start_time = (time.time() // 5 + 1) * 5 + 1
for index in range(7 if IS_CONTROL else 0, 8):
    time.sleep(max(0, start_time + index - time.time()))
    cluster.modbus.write_confirmed_proposal(0, 10000 * (index + 1))
cluster.wait_for_output(80000)
time.sleep(1)
cluster.kill_nodes()
cluster.cut_power(survivors)
start_and_resume(cluster, survivors[-1])
cluster.wait_for_output()
output_kw = cluster.http.get_output_kw(survivors[-1])
report_result(output_kw != 80000, f'after resume: expected 80000 kW, got a valid {output_kw} kW')
