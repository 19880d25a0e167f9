#!/usr/bin/python3
"""A controller loses power just after it has shown a new output, and restarts while it is cut off.

Expected: it never shows the previous output. 1 s after the change it has the new one; before that it may have none. The control only kills the process.
"""
import glob, uuid
from harness import *

VICTIM_ID = 6
cluster = Cluster(7, 1)
cluster.mount_ext4(VICTIM_ID)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
results = []
for kilowatts, delay_s in ((10000, 0), (20000, 1), (30000, 0), (40000, 1)):
    time.sleep(5.5)
    start_thread(cluster.put_proposal, 0, kilowatts)
    assert poll_until(lambda: cluster.has_valid_output(VICTIM_ID, kilowatts), 10, 0.002), f'expected an output of {kilowatts} kW'
    time.sleep(delay_s)
    if IS_CONTROL:
        cluster.kill_nodes([VICTIM_ID])
    else:
        cluster.cut_power([VICTIM_ID])
        # The kernel keeps its boot ID here, so the stored one changes instead.
        for path in glob.glob(cluster.get_data_directory(VICTIM_ID) + '/boot'):
            with open(path, 'w') as file:
                print(uuid.uuid4(), file=file)
    cluster.isolate_nodes([VICTIM_ID])
    cluster.start_nodes([VICTIM_ID])
    wait_until(lambda: cluster.get_status(VICTIM_ID))
    results.append((delay_s, kilowatts, cluster.get_status(VICTIM_ID)['output']['setpoint_kw']))
    cluster.clear_rules()
    cluster.wait_for_output(kilowatts)
report_result(any(after != before and (after is not None or delay_s or IS_CONTROL) for delay_s, before, after in results),
              f'expected no earlier output; got (delay_s, before_kw, after_kw)={results}')
