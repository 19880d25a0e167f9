#!/usr/bin/python3
"""Of 5 acceptors, one is in maintenance and off. The disk of a second then fails (RLIMIT_FSIZE = 0), and its status says that it does not vote.
The operator asks for maintenance of a third, and switches it off if the reply permits that.

Expected (C10): `maintenance on` is refused, because no majority would remain; or else the cluster still sheds load.
--control lets the disk fail before the first maintenance.
"""
import resource
from harness import *

cluster = Cluster(5, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(1)


def fail_disk():
    resource.prlimit(cluster.processes[1].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    wait_until(lambda: cluster.get_status(1)['voting_problem'])
    time.sleep(4)


def start_first_maintenance():
    cluster.run_checked('maintenance', 'on', cluster.get_address_flag(4))
    cluster.kill_nodes([4], signal.SIGTERM)


for step in (fail_disk, start_first_maintenance) if IS_CONTROL else (start_first_maintenance, fail_disk):
    step()
cluster.print_statuses([1])
exit_status, text = cluster.run_command('maintenance', 'on', cluster.get_address_flag(3))
print(text)
if exit_status == 0:
    cluster.kill_nodes([3], signal.SIGTERM)
time.sleep(3)
http_status = cluster.put_proposal(0, 50000)[0]
is_shed = poll_until(lambda: cluster.has_output(50000, [0]), 8)
report_result(not is_shed, f'expected a refusal and (output_kw, valid)=(50000, True), got exit_status={exit_status}, http_status={http_status} and {cluster.read_output(0)}')
