#!/usr/bin/python3
"""A master raises its hold eight times in a row. A site outside the committee is backed up before the last rise, and
crashes after it. The backup is copied over its files, and it starts while its link is down.
Expected: it shows 80,000 kW or no output. --control keeps its directory."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(7, 1)
site = cluster.list_others(cluster.committee)[0]
cluster.start_and_wait_for_output(0)
# The rises lie between two periodic replacements of the birth marker.
time.sleep((site / 4 + 0.5 - time.time()) % 10)
for kilowatts in range(10000, 80000, 10000):
    cluster.modbus.write_confirmed_proposal(0, kilowatts)
cluster.wait_for_output(70000)
time.sleep(1.5)
cluster.disks.back_up_data([site])
cluster.modbus.write_confirmed_proposal(0, 80000)
cluster.wait_for_output(80000)
cluster.kill_nodes([site])
cluster.disks.restore_data_in_place([] if IS_CONTROL else [site])
firewall.isolate_nodes([site])
cluster.start_nodes([site])
wait_until(lambda: cluster.http.get_status(site))
output_kw = cluster.http.get_status(site)['output']['setpoint_kw']
report_result(output_kw not in (80000, None), f'expected 80000 kW or no output, got {output_kw}')
