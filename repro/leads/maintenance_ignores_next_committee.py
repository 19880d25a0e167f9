#!/usr/bin/python3
"""A change of the committee is sealed, and begins in about 5 s. Meanwhile 4 of the 7 new acceptors enter maintenance (max_excluded = 4), and are switched off as the replies permit.

Expected (C10): the last `maintenance on` is refused, because no majority would remain; or else the cluster still sheds load.
--control sends the same commands after the start slot.
"""
from harness import *

cluster = Cluster(16, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(1)
edited_file = cluster.write_cluster_file(cluster.show_configuration(0) | {'committee': list(range(9, 16))})
change = subprocess.Popen([cluster.binary, 'config', 'apply', edited_file, cluster.get_address_flag(0)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(change.kill)
wait_until(lambda: cluster.get_status(0)['configuration']['stage'] == 'scheduled')
if IS_CONTROL:
    change.wait(30)
    time.sleep(1)
exit_statuses = []
for i in range(12, 16):
    exit_statuses.append(cluster.run_command('maintenance', 'on', cluster.get_address_flag(i))[0])
    if exit_statuses[-1] == 0:
        cluster.kill_nodes([i], signal.SIGTERM)
time.sleep(6)
http_status = cluster.put_proposal(0, 50000)[0]
is_shed = poll_until(lambda: cluster.has_output(50000, [0]), 8)
report_result(not is_shed, f'expected one refusal and (output_kw, valid)=(50000, True), got exit_statuses={exit_statuses}, http_status={http_status} and {cluster.read_output(0)}')
