#!/usr/bin/python3
"""A controller's disk is full. The output changes until the last block of its journal is used up, and then rises to 80,000 kW. The controller restarts while it is cut off.

Expected (G14, D9): it shows 80,000 kW or no output, never an earlier one. The control has free space.
"""
from harness import *

VICTIM_ID = 6
cluster = Cluster(7, 1)
cluster.mount_ext4(VICTIM_ID)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(1)
if not IS_CONTROL:
    cluster.fill_disk(VICTIM_ID)
# A block holds 128 entries. With a steady output they last about an hour.
for kilowatts in range(1, 150):
    sleep_until_offset(50)
    cluster.put_proposal(0, kilowatts, 1)
cluster.put_proposal(0, 80000)
cluster.wait_for_output(80000)
time.sleep(6)
exit_status = cluster.kill_nodes([VICTIM_ID], signal.SIGTERM)[0]
cluster.isolate_nodes([VICTIM_ID])
cluster.start_nodes([VICTIM_ID])
wait_until(lambda: cluster.get_status(VICTIM_ID))
time.sleep(2)
output = cluster.get_status(VICTIM_ID)['output']
report_result(output['setpoint_kw'] not in (None, 80000), f'expected setpoint_kw=80000 or None after the restart; got {output} (exit_status={exit_status})')
