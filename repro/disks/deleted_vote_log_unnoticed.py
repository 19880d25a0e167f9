#!/usr/bin/python3
"""While load is shed, the files of one running acceptor are deleted, the vote log of another, and the directory of a third.

Expected: each reports the host problem `lost_file`. The first two restore their files, and start again with their votes and
their output. The third does not vote. --control deletes nothing, and expects no problem.
"""
import os
import subprocess
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(5, 2)


def has_alarm(i):
    return any(problem['kind'] == 'lost_file' for problem in cluster.http.get_status(i)['host']['problems'])


cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(4, 50000)
cluster.wait_for_output(50000)
if not IS_CONTROL:
    for i, names in ((0, os.listdir(cluster.get_data_directory(0))), (1, ['votes-0', 'votes-1'])):
        subprocess.run(['rm', '-f', *names], cwd=cluster.get_data_directory(i), check=True)
    os.rename(cluster.get_data_directory(2), cluster.directory + '/moved')
time.sleep(10)
actual = {'alarms': [i for i in cluster.ids if has_alarm(i)], 'not voting': [i for i in cluster.ids if cluster.http.get_status(i)['voting_problem']]}
cluster.wait_for_output(50000)
cluster.kill_nodes(cluster.ids)
# Without their votes, these controllers would be no quorum.
cluster.start_nodes([0, 1, 3, 4])
time.sleep(5)
actual['valid outputs'] = cluster.count_valid(50000)
expected = {'alarms': [] if IS_CONTROL else [0, 1, 2], 'not voting': [] if IS_CONTROL else [2], 'valid outputs': 4}
report_result(actual != expected, f'{actual}, expected {expected}')
