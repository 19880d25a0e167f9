#!/usr/bin/python3
"""A change of the committee is sealed, and begins in about 5 s. Meanwhile 4 of the 7 new acceptors enter maintenance (max_excluded = 4), and are switched off as the replies permit.

Expected (C10): the last `maintenance on` is refused, because no majority would remain; or else the cluster still sheds load.
--control sends the same commands after the start slot.
"""
import atexit
import subprocess
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(16, 2, ['--zones', '16'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(1)
edited_file = cluster.write_document(cluster.cli.show_document(0) | {'committee': list(range(9, 16))})
change = subprocess.Popen([cluster.binary, 'config', 'apply', edited_file, f'--address=127.0.0.1:{API_PORT}'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(change.kill)
cluster.http.wait_for_stage(0, 'scheduled')
if IS_CONTROL:
    change.wait(30)
    time.sleep(1)
exit_statuses = []
for i in range(12, 16):
    exit_statuses.append(cluster.cli.run_with_address(i, 'maintenance', 'on', check=False).exit_status)
    if exit_statuses[-1] == 0:
        cluster.stop_nodes([i])
time.sleep(6)
http_status = cluster.http.put_proposal(0, 50000, 100000).status
is_shed = poll_until(lambda: cluster.has_output(50000, [0]), 8)
report_result(not is_shed, f'expected one refusal and (output_kw, valid)=(50000, True), got exit_statuses={exit_statuses}, http_status={http_status} and {cluster.http.get_output(0)}')
