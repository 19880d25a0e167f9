#!/usr/bin/python3
"""Of 5 acceptors, one is in maintenance and off. The disk of a second then fails (RLIMIT_FSIZE = 0), and its status says that it does not vote.
The operator asks for maintenance of a third, and switches it off if the reply permits that.

Expected (C10): `maintenance on` is refused, because no majority would remain; or else the cluster still sheds load.
--control lets the disk fail before the first maintenance.
"""
import resource
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, wait_until

cluster = Cluster(5, 1, ['--zones', '5'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(1)


def fail_disk():
    resource.prlimit(cluster.processes[1].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    wait_until(lambda: cluster.http.get_status(1)['voting_problem'])
    time.sleep(4)


def start_first_maintenance():
    cluster.cli.run_with_address(4, 'maintenance', 'on')
    cluster.stop_nodes([4])


for step in (fail_disk, start_first_maintenance) if IS_CONTROL else (start_first_maintenance, fail_disk):
    step()
cluster.http.print_statuses([1])
result = cluster.cli.run_with_address(3, 'maintenance', 'on', check=False)
print(result.text)
if result.exit_status == 0:
    cluster.stop_nodes([3])
time.sleep(3)
http_status = cluster.http.put_proposal(0, 50000, 100000).status
is_shed = poll_until(lambda: cluster.has_output(50000, [0]), 8)
report_result(not is_shed, f'expected a refusal and (output_kw, valid)=(50000, True), got exit_status={result.exit_status}, http_status={http_status} and {cluster.http.get_output(0)}')
