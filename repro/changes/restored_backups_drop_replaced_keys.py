#!/usr/bin/python3
"""Every site replaces its key, and gets the result of `config show` as its cluster file. All data directories are then restored from earlier backups.

Expected: the outputs become valid, and are still valid 20 s later. --control replaces no key.
"""
from harness import *

cluster = Cluster(5, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.signal_nodes(cluster.ids, signal.SIGSTOP)
for i in cluster.ids:
    shutil.copytree(cluster.get_data_directory(i), cluster.get_data_directory(i) + '.backup')
cluster.signal_nodes(cluster.ids, signal.SIGCONT)
for i in [] if IS_CONTROL else cluster.ids:
    cluster.wait_for_output(0)
    cluster.run_checked('key', 'replace', '--config', cluster.initial_file, '--id', i)
text = cluster.run_checked('config', 'show', cluster.get_address_flag(4))
with open(cluster.initial_file, 'w') as cluster_file:
    cluster_file.write(text + '\n')
cluster.kill_nodes(cluster.ids)
cluster.erase_disks(cluster.ids)
for i in cluster.ids:
    os.rename(cluster.get_data_directory(i) + '.backup', cluster.get_data_directory(i))
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.get_status(0).get('armed') or cluster.send_request(0, 'POST', '/v1/resume')[0] == 200, 30)
cluster.wait_for_output(0)
time.sleep(20)
report_result(not poll_until(lambda: cluster.has_output(0), 5), f'expected valid outputs; {cluster.format_status(0)}')
