#!/usr/bin/python3
"""Every disk's sync takes 700 ms on links of 25 ms, and one site proposes.
Expected: the cluster takes a stride, and every output is valid at the proposed value within 45 s. The control uses sync_ms=250."""
import os
import subprocess
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import measure_wait

cluster = Cluster(7, 2, ['--delay-ms', 25], clients=HTTP_ONLY_SHORT_TIMEOUT)
source_path = os.path.dirname(os.path.abspath(__file__)) + '/slow_sync.c'
subprocess.run(['gcc', '-pthread', '-o', cluster.directory + '/slow_sync', source_path], check=True)
cluster.command_prefix = [cluster.directory + '/slow_sync', cluster.directory + '/sync_ms']
cluster.start_and_wait_for_output(0)
with open(cluster.directory + '/sync_ms', 'w') as delay_file:
    delay_file.write('250' if IS_CONTROL else '700')
time.sleep(2)


def is_request_served():
    cluster.http.put_proposal(0, 5000)
    return cluster.count_valid(5000) == len(cluster.ids)


elapsed_s, status = measure_wait(is_request_served, 45), cluster.http.get_status(0)
report_result(elapsed_s is None, f'elapsed_s={elapsed_s} ' + str({key: status[key] for key in ('stride_slots', 'action_delay_slots', 'reason', 'voting_problem')}))
