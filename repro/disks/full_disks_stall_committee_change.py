#!/usr/bin/python3
"""`config apply` replaces one of five acceptors. Other files fill the disks of three remaining ones after the stage `checking`. Nothing restarts.

Expected (O17, C6; "A full disk stops no votes for 4.5 hours"): a new request is shed. The control fills the same disks after the change.
"""
import os
import re
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import poll_until, start_thread, wait_until

FULL_IDS = [1, 2, 3]


def fill_disks():
    for i in FULL_IDS:
        cluster.disks.fill_disk(i)


cluster = Cluster(7, 1, clients=HTTP_ONLY)
for i in FULL_IDS:
    cluster.disks.mount_tmpfs(i, 8192)
cluster.start_and_wait_for_output(0)
wait_until(lambda: all(os.path.exists(cluster.get_data_directory(i) + '/overflow') for i in FULL_IDS))
edited_path = cluster.write_file('edited.yaml', re.sub(r'committee: \[.*]', 'committee: [0, 1, 2, 3, 5]', cluster.cli.run_with_id(0, 'config', 'show').stdout))
# To make the instant repeatable, requests of phase 2 (accept) are dropped until the disks are full.
firewall.drop_datagrams(cluster.ids, cluster.ids, firewall.SUCCESSION_ACCEPTS)
start_thread(lambda: cluster.cli.run_with_id(0, 'config', 'apply', edited_path, check=False))
cluster.http.wait_for_stage(0, 'sealing')
wait_until(firewall.count_drops)
if not IS_CONTROL:
    fill_disks()
firewall.clear_rules()
wait_until(lambda: cluster.http.get_status(0)['epoch'] == 2, 30)
if IS_CONTROL:
    fill_disks()
time.sleep(5)
is_shed = poll_until(lambda: cluster.http.put_proposal(6, 50000) and cluster.has_output(50000, [6]), 15, 0.5)
report_result(not is_shed, f'expected a valid 50000 kW; got is_shed={is_shed} reasons={ {i: cluster.http.get_status(i)["reason"] for i in (0, 1)} }')
