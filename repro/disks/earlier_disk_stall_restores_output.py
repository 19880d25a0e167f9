#!/usr/bin/python3
"""The disk of site 6 stalls. Two seconds later, the site applies an order of 70,000 kW. It is killed, the stall ends, and it
restarts cut off. The killed process has removed the file `boot`, so the disk differs from that of a run without the order.
Expected: it shows 70,000 kW or no output. --control omits the stall."""
import os
import signal
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

SITE = 6
cluster = Cluster(7, 1)
firewall.create_table()
cluster.disks.mount_ext4(SITE)
cluster.start_and_wait_for_output(0)
time.sleep(3)
if not IS_CONTROL:
    cluster.disks.freeze_disk(SITE)
time.sleep(2)
cluster.cli.run_with_address(0, 'order', 70000)
cluster.wait_for_output(70000)
time.sleep(1)
firewall.isolate_nodes([SITE])
cluster.signal_nodes([SITE], signal.SIGKILL)
time.sleep(0.5)
cluster.disks.unfreeze_all()
cluster.kill_nodes([SITE])
has_boot_file = os.path.exists(f'{cluster.get_data_directory(SITE)}/boot')
cluster.start_nodes([SITE])
trace = cluster.modbus.trace_output(SITE, 3)
report_result(any(output and output.has_output and output.kilowatts != 70000 for _, output in trace),
              f'expected 70000 kW or no output, got {trace} with has_boot_file={has_boot_file}')
