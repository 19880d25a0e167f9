#!/usr/bin/python3
"""The file systems of a site and three others are aborted, so that reads work and syncs fail, and the four controllers restart.

Expected: the site's confirmed hold of 50,000 kW stands when a higher request ends. The control leaves the file systems writable.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result, run_program
from harness.settings import HTTP_ONLY
from harness.timing import wait_until

GROUP, OTHER_ID = [0, 11, 10, 2], 1
cluster = Cluster(12, 4, clients=HTTP_ONLY)
for i in GROUP:
    cluster.disks.mount_ext4(i)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(OTHER_ID, 90000)
cluster.wait_for_output(90000)
cluster.http.put_confirmed_proposal(GROUP[0], 50000)
time.sleep(2)
cluster.kill_nodes(GROUP)
for i in [] if IS_CONTROL else GROUP:
    run_program('mount', '-o', 'remount,abort', cluster.get_disk_directory(i))
cluster.start_nodes(GROUP)
cluster.wait_for_output(90000)
time.sleep(3)
cluster.http.put_confirmed_proposal(OTHER_ID, 0)
wait_until(lambda: cluster.http.get_status(OTHER_ID)['output']['setpoint_kw'] != 90000)
time.sleep(3)
output_kw = cluster.http.get_status(OTHER_ID)['output']['setpoint_kw']
report_result(output_kw != 50000, f'expected output_kw=50000; got output_kw={output_kw}')
