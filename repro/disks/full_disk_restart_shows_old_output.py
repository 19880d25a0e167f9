#!/usr/bin/python3
"""A controller's disk is full. The output changes until the last block of its journal is used up, and then rises to 80,000 kW. The controller restarts while it is cut off.

Expected (G14, D9): it shows 80,000 kW or no output, never an earlier one. The control has free space.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import sleep_until_offset, wait_until

VICTIM_ID = 6
cluster = Cluster(7, 1, clients=HTTP_ONLY)
cluster.disks.mount_ext4(VICTIM_ID)
cluster.start_and_wait_for_output(0)
time.sleep(1)
if not IS_CONTROL:
    cluster.disks.fill_disk(VICTIM_ID)
# A block holds 128 entries. With a steady output they last about an hour.
for kilowatts in range(1, 150):
    sleep_until_offset(50)
    cluster.http.start_one_slot_proposal(0, kilowatts)
cluster.http.put_proposal(0, 80000)
cluster.wait_for_output(80000)
time.sleep(6)
exit_status = cluster.stop_nodes([VICTIM_ID])[0]
firewall.isolate_nodes([VICTIM_ID])
cluster.start_nodes([VICTIM_ID])
wait_until(lambda: cluster.http.get_status(VICTIM_ID))
time.sleep(2)
output = cluster.http.get_status(VICTIM_ID)['output']
report_result(output['setpoint_kw'] not in (None, 80000), f'expected setpoint_kw=80000 or None after the restart; got {output} (exit_status={exit_status})')
