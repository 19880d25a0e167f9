#!/usr/bin/python3
"""A site replaces its key, the output of `config show` is installed everywhere, and the site replaces its key again.
All directories are then restored from earlier backups. The cluster runs, because the site proves its key. The operator
runs `key replace` there, and then follows the advice of its refusal.

Expected (K4, K5, C1): one of those commands succeeds. --control omits the second replacement.
"""
import subprocess
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

SITE = 2
cluster = Cluster(3, 1, ['--zones', 3], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.disks.back_up_data(cluster.ids)
cluster.cli.run_with_id(SITE, 'key', 'replace')
shown_text = cluster.cli.show_configuration(0)
cluster.edit_cluster_file(lambda _: shown_text)
if not IS_CONTROL:
    cluster.cli.run_with_id(SITE, 'key', 'replace')
cluster.kill_nodes()
cluster.disks.restore_data(cluster.ids)
cluster.start_and_wait_for_output(0)

replies = [cluster.cli.run_with_id(SITE, 'key', 'replace', check=False).text]
try:
    path = cluster.write_file('shown.yaml', cluster.cli.show_configuration(0))
    replies.append(cluster.cli.run_with_address(0, 'config', 'apply', path, check=False, timeout_s=35).text)
except subprocess.TimeoutExpired:
    replies.append('no reply within 35 s')
epoch = cluster.http.get_status(0)['epoch']
report_result(epoch == 1, f'expected an epoch above 1, got epoch={epoch} replies={replies}')
