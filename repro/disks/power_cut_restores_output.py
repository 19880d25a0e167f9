#!/usr/bin/python3
"""A controller loses power just after it has shown a new output, and restarts while it is cut off.

Expected: it never shows the previous output. 1 s after the change it has the new one; before that it may have none. The control only kills the process.
"""
import glob
import time
import uuid

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import poll_until, start_thread, wait_until

VICTIM_ID = 6
cluster = Cluster(7, 1, clients=HTTP_ONLY)
cluster.disks.mount_ext4(VICTIM_ID)
cluster.start_and_wait_for_output(0)
results = []
for kilowatts, delay_s in ((10000, 0), (20000, 1), (30000, 0), (40000, 1)):
    time.sleep(5.5)
    start_thread(cluster.http.put_proposal, 0, kilowatts)
    assert poll_until(lambda: cluster.has_output(kilowatts, [VICTIM_ID]), 10, 0.002), f'expected an output of {kilowatts} kW'
    time.sleep(delay_s)
    if IS_CONTROL:
        cluster.kill_nodes([VICTIM_ID])
    else:
        cluster.cut_power([VICTIM_ID])
        # The kernel keeps its boot ID here, so the stored one changes instead.
        for path in glob.glob(cluster.get_data_directory(VICTIM_ID) + '/boot'):
            with open(path, 'w') as file:
                print(uuid.uuid4(), file=file)
    firewall.isolate_nodes([VICTIM_ID])
    cluster.start_nodes([VICTIM_ID])
    wait_until(lambda: cluster.http.get_status(VICTIM_ID))
    results.append((delay_s, kilowatts, cluster.http.get_status(VICTIM_ID)['output']['setpoint_kw']))
    firewall.clear_rules()
    cluster.wait_for_output(kilowatts)
report_result(any(after != before and (after is not None or delay_s or IS_CONTROL) for delay_s, before, after in results),
              f'expected no earlier output; got (delay_s, before_kw, after_kw)={results}')
