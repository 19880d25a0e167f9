#!/usr/bin/python3
"""`gridpact node` runs once as root on a data directory of the service user, and then starts as that user. Requires root.

Expected: every file belongs to the service user, whose controller gets a valid output. --control omits the run as root.
"""
import os
import shutil
import subprocess

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import MODBUS_PORT
from harness.timing import wait_until

SERVICE_USER_ID = 65534
cluster = Cluster(3, 1)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes([2])
binary_copy, data_directory = shutil.copy(cluster.binary, cluster.directory + '/gridpact'), cluster.get_data_directory(2)
subprocess.run(['chown', '-R', str(SERVICE_USER_ID), cluster.directory], check=True)
if not IS_CONTROL:
    cluster.start_nodes([2])
    cluster.wait_for_output(0)
    cluster.modbus.write_confirmed_proposal(2, 0)
    cluster.stop_nodes([2])
foreign_names = [entry.name for entry in os.scandir(data_directory) if entry.stat().st_uid != SERVICE_USER_ID]
with open(cluster.get_log_path(2), 'w') as log:
    cluster.processes[2] = subprocess.Popen(
        [binary_copy, 'node', '--config', cluster.config_path, '--id', '2', '--data-dir', data_directory, '--modbus-listen', f'127.0.0.1:{MODBUS_PORT + 2}'],
        stderr=log, user=SERVICE_USER_ID, group=SERVICE_USER_ID, extra_groups=[])
wait_until(lambda: cluster.processes[2].poll() is not None or cluster.count_valid(0, [2]) == 1)
exit_status = cluster.processes[2].poll()
report_result(exit_status is not None or foreign_names, f'exit_status={exit_status}; files of another user: {foreign_names}')
