#!/usr/bin/python3
"""An order sheds 70,000 kW. The acceptors' hosts are reinstalled from the directory that `init` wrote: empty disks, and their first-start tokens.
The two other controllers run throughout, are reachable and have data.
Expected: no new cluster starts, because that needs that "no controller that they reach has data" (docs/deployment.md#first-start). The output stays.

Usage: BINARY [--control]. The control reinstalls without the tokens."""
import glob
import os
import shutil
import time

from harness.cluster import Cluster
from harness.modbus import sum_duration
from harness.scenarios.recovery import declare_narrow_links
from harness.script import IS_CONTROL, report_result

cluster = Cluster(11, 3)
declare_narrow_links(cluster)
token_directory, = glob.glob(cluster.directory + '/first-start-*')
# Hard links keep the inodes, as a disk image does, so the tokens are not recognized as copies.
shutil.copytree(token_directory, cluster.directory + '/original-tokens', copy_function=os.link)
cluster.start_and_wait_for_output(0)
observer = cluster.list_others(cluster.committee)[0]
cluster.cli.run_with_id(observer, 'order', 70000)
cluster.wait_for_output(70000)
cluster.kill_nodes(cluster.committee)
cluster.disks.erase_data(cluster.committee)
if not IS_CONTROL:
    shutil.copytree(cluster.directory + '/original-tokens', token_directory, copy_function=os.link, dirs_exist_ok=True)
time.sleep(6)
cluster.start_nodes(cluster.committee)
changes = cluster.modbus.trace_output(observer, 8)
print(changes, cluster.http.format_status(observer), sep='\n')
wrong_ms = sum_duration(changes, lambda output: output.kilowatts != 70000)
report_result(wrong_ms > 0, f'wrong_ms={wrong_ms} of 8,000 with another output than 70,000 kW (expected 0)')
