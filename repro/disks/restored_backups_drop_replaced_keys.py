#!/usr/bin/python3
"""Every site replaces its key, and gets the result of `config show` as its cluster file. All data directories are then restored from earlier backups.

Expected: the outputs become valid, and are still valid 20 s later. --control replaces no key.
"""
import os
import shutil
import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, wait_until

cluster = Cluster(5, 1, ['--zones', '5'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.signal_nodes(cluster.ids, signal.SIGSTOP)
for i in cluster.ids:
    shutil.copytree(cluster.get_data_directory(i), cluster.get_data_directory(i) + '.backup')
cluster.signal_nodes(cluster.ids, signal.SIGCONT)
for i in [] if IS_CONTROL else cluster.ids:
    cluster.wait_for_output(0)
    cluster.cli.run_with_id(i, 'key', 'replace')
cluster.write_file('cluster.yaml', cluster.cli.show_configuration(4))
cluster.kill_nodes(cluster.ids)
cluster.disks.erase_data(cluster.ids)
for i in cluster.ids:
    os.rename(cluster.get_data_directory(i) + '.backup', cluster.get_data_directory(i))
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.http.get_status(0).get('armed') or cluster.http.send_request(0, 'POST', '/v1/resume').status == 200, 30)
cluster.wait_for_output(0)
time.sleep(20)
report_result(not poll_until(lambda: cluster.has_output(0), 5), f'expected valid outputs; {cluster.http.format_status(0)}')
